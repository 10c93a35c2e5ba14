# 513. One drain can end bundles for good, while the status says healthy

**Fixed.** A model that played a platform team found it in 0.7.

**How it shows.** Of ten cells, one is drained. Read groups that share their items then stay scattered, though the manual asked only for eight cells.

**Cause.** Bundles needed two panels. A panel was four cells with consecutive numbers, and ended with the first of them.

**Fix.** [Panels are gone](../two-servers.md), and bundles work from two cells on.

**Test.** `bundles/bundles_outlast_a_drain` in `checks/finds`.
