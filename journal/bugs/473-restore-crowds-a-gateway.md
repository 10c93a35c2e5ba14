# 473. A restore of large collections gives up, for lack of room in the gateway

**Fixed.** A model testing the fixes for large items saw it twice, on a busy machine. 0.6 has it too.

**How it showed.** A restore of 12 to 20 collections of 16 MiB gave up after 60 s: "the gateway has no room". It repeats readily with lists of 0.8 MB and `--buffer-bytes=16MiB`.

**Cause.** A large collection needs most of the gateway's memory to be decoded, while the other connections' commands hold that memory and wait for the same. All were refused, and were sent again together. [Bug 329's fix](329-restore-never-ends-with-large-items.md) counted only single entries that had failed, and not a command that was refused whole.

**Fix.** That too makes writes go one at a time for 20 s. Imports share the code.

The test then failed in 3 runs of 20. A gateway that is over its budget closes its greediest connections with an error, which the tools took for final. It now counts as a lost connection, and a lost connection also makes writes go one at a time.

**Tests.** `so_it_is_if_the_gateway_closed_the_connection_to_make_room`, in `huddle/tests/cluster/backups/lost_replies.rs`, and `the_writes_of_a_restore_do_not_keep_each_other_out_of_a_gateways_memory`, in `huddle/tests/cluster/backups/mod.rs`.

**Cost.** One such refusal, or the loss of a gateway, slows a restore for 20 s.
