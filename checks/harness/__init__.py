"""What the checks on real processes share: a launcher, a client, and the means of faults.

It uses none of Huddle's code, and only the standard library. Loads, limits and judges belong to each check.
"""
