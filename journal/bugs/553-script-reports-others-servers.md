# 553. A script reports the servers that other clients' scripts asked

**Fixed.** A model found it while it compared reports with a packet capture. Version 0.7 has it too.

**How it showed.** A script on one key reported four servers in 100 of 100 calls, where the capture had one. Other clients' scripts declared the same key, and also read twenty others.

**Cause.** Calls that declare the same keys run as a group, and each was given all the group's requests. Two other places had the same mistake, by reading.
Scripts that shared a turn to publish kept each other's servers, and the reads of a pipeline counted the servers of the writes that shared their program.

**Fix.** A router can say which items it sent to each server, and a run says which task touched which item. `script/src/visits.rs` joins the two, so each request names its tasks, as a commit's names its steps.
Groups, turns and pipelines all narrow the requests by those places.

Grouping only calls without undeclared keys lost, since only running a script shows them. Narrowing by the keys' homes lost, because items move, and a retry may go to another server.

**Cost.** An attempt with several tasks, and every lock, lists the items that it sends. Other queries don't. Items are told apart by their hashes, so two calls of a group whose keys collide count each other's servers for those keys.

**Test.** `checks/finds/bundles/script_reports_other_scripts_servers.py`, which failed before.
