# 472. `huddle recover` plans for another cluster that has a seed's address

**Fixed.** A model testing the operator's tools found it.

**How it showed.** A lost server's address had gone to a cluster of another name. 27 of 60 plans were for that cluster, and called every cell whole, even with the address in `--strangers`. Applying one recovered the wrong cluster and exited with 0, while the operator's own stayed down.

**Cause.** Without `--cluster`, the tool took the name of whichever server answered first.

**Fix.** It makes no plan if founded servers of two names answer, and asks for `--cluster`. An address in `--strangers` never supplies the name. Its answer still counts if it has the chosen name, so that a mistake in that option gives up no member.

**Tests.** `no_plan_is_made_for_another_cluster_that_has_a_seeds_address`, in `huddle/tests/cluster/recovery.rs`, and the case `salvages/recover_plans_for_another_cluster`.

**Cost.** None.
