# Separate machines
