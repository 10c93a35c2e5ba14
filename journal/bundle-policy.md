# Which copies make a bundle

With moves alone, a query of `bazaar` touches 23.6 of 399 servers, and 14.5 of those because the budget is spent.
A model showed that read-only copies on single servers would bring that to 6.7. It let every decision see everything.
This entry is about making the same decisions from what each process really knows.
