# 418. A retired server keeps the capacity from being lowered

**Fixed.** A model testing the operator's tools found it.

**How it showed.** A lost cell's servers were retired, as the guide says. A lower capacity was still refused for their sake.

**Cause.** Such a server's disk may hold more than the new figure. The check didn't ask whether it was still in the map.

**Fix.** A retired server no longer counts. If it returns with that disk, it is left behind, as before.

**Tests.** `new_coordinators::a_lost_cells_servers_hold_no_lower_capacity_up_once_they_are_retired`, and `salvages/retired_server_blocks_a_lower_capacity`.

**Cost.** None.
