# 370. Pipelined reads are no snapshot beside intersections of large sets

**Open.** A model testing the clients found it.
