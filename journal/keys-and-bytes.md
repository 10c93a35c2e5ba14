# What do each key and each byte of a read cost?

[read_costs.py](../scripts/read_costs.py) measures the CPU of one gathered read, beside Redis behind twemproxy.
