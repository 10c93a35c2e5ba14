# How can a collapse of 399 servers be seen on one machine?

`checks/large-run` runs production's nodes and routers in virtual time, on a model of [the borrowed machines](runs/0.7-scale.md).
Its comparison with them is still being made.
