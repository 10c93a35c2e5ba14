# 378. A script that follows a short chain of undeclared keys always fails

**Fixed.** A model testing the fix of bug 322 found it. That fix caused it, and no release had it.

**How it showed.** A script walked ten parent links in JSON of 15 KB, and always got `UNAVAILABLE`.

**Cause.** A missing key's stand-in was the record that had named it, so it named itself. Most of the script's runs then went round 8,192 times.

**Fix.** A run ends once, without coming to a new key, it has used a stand-in 16 more times than the second busiest key that it was given. The busiest may be a total that every turn adds to. A trial that finds few keys isn't followed by another until the count of runs has doubled.

**What lost.** A fixed limit of 16 brought bug 322 back for loops with more commands on each key. Counting only identical commands would do so for a loop that repeats one, so it wasn't tried.

**Test.** `a_stand_in_that_names_itself_soon_ends_its_run`, and the case `connectors/short_chain_of_keys_never_ends`.
