# 239. A power cut brings back an ended eviction policy, or a deleted user

**Fixed.** Two models found it independently, one testing disks and one testing eviction.

**How it showed.** `maxmemory-policy noeviction` got `OK`, and 4,000 keys were saved. After a power cut, one cell started five seconds before the coordinator, and evicted 1,819 of them. If a recovery followed, the old policy and a deleted user came back for good.

**Cause.** A hand-kept list said which fields of the map had to be synced, and it lacked eviction, events, users and panels. Heartbeats vouched for such a map although it wasn't on disk. A cell's leader then deleted keys by whatever map it had loaded.

**Fix.**

- `Map::has_same_essentials` names every field, and only five hints are left out. A new field doesn't compile until it is put on one side.
- A server syncs the map that it starts with. Its last process may have been killed between writing that map and syncing it.
- The rules of eviction and events are an entry in each cell's log, as the capacity is. Each eviction is judged by them when it is applied, and an older map can't replace them. So even a server with a rolled-back map evicts nothing by it.
- `CONFIG SET` is confirmed only once every cell has logged the change. Before, a higher `maxmemory` waited only for the servers that could be heard.

**Tests.** In the node's `settings::`: `a_cell_that_starts_with_old_maps_evicts_nothing_by_them`, `two_servers_of_each_cell_have_synced_whatever_is_confirmed` and `a_server_syncs_the_map_that_it_starts_with`.

**Cost.** Each start takes one more sync, and each change of these settings one entry in every cell. `maxmemory` and events get `UNKNOWN` while a cell is down. The log has a new entry, in format 9. Reads and writes do nothing more.
