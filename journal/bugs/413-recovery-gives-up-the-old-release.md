# 413. A recovery gives up servers that still run the earlier release

**Fixed.** A model testing the operator's tools found it.

**How it showed.** One cell's machines missed an upgrade, and started on 0.6. `huddle recover` said "No answer" of them, and called the cell lost. After its plan was applied, 963 of 3,000 keys were absent.

**Cause.** The tool took every failed call for silence, also one whose greeting named an earlier release.

**Fix.** It then makes no plan, names the address, and says to upgrade or stop that server.

**Tests.** `no_plan_is_made_while_a_server_of_an_earlier_release_answers`, in `huddle/tests/cluster/recovery.rs`. `no_recovery_gives_up_an_old_server_unless_the_operator_has_named_it_a_stranger`, in `fixtures/earlier_programs.rs`, has all three cases of this page, beside a mock of the old handshake.

**Cost.** None.

**A regression.** The same model gave a lost machine's address to another cluster's server on 0.6, whose refusal names no cluster. No plan could then be made. The operator can now name that address in `--strangers`.
We first let `--others-are-off` pass every refusal. A model testing that followed the advice for one stranger, and lost a cell whose servers ran 0.6. So each address must be named.
