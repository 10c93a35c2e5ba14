# 169. An import from another Huddle cluster copies only database 0, and reports success

**Fixed.** Found by a tester of the operator's tools.

**How it showed.** One leader of the source was paused as `huddle import` began. It copied 100 of 300 keys, and exited with 0.

**Cause.** The import took its databases from `INFO`. A gateway lists none there if a cell hasn't counted its keys within 400 ms.

**Fix.** From a gateway, it tries all 16 databases (`tools/backup/src/import/source.rs`). Other tools must look at `huddle_keyspace_known`, as before.

**Test.** `no_database_is_left_out_because_a_gateway_does_not_list_it`.

**Cost.** A `DBSIZE` and a scan for each empty database.
