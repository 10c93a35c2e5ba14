# 194. Cells keep two seats in one zone, for good and in silence

**Fixed.** Found on real processes in three zones.

**How it showed.** A zone was away for longer than `--replace-after`, and spares elsewhere took its seats. They kept them when it returned. The status called every cell healthy,
and the loss of another zone then took a third of the keys and the coordinator down.

**Cause.** Domains only ranked the candidates at the moment of a replacement. Nothing looked at them afterwards.

**Fix.** In each cycle the coordinator looks for a crowded group whose three servers are sound, and for a server that has run for 10 s in a domain that the group lacks.
A cell's seat then moves [as by an order](../copying-first.md). The coordinator's may go to any server, so it needs no spare. If no spare is in the right domain,
one takes a seat in another cell, where that costs no domain, and so frees a server that is. The status shows domains, and fails while a group is crowded.

**Options that lost.**

- To refuse a spare of the wrong zone leaves the cell with two disks for as long as the zone is away. Three disks in two zones survive strictly more.
- Two cells could exchange servers without any spare. But a server holds only one cell, so both would run on two servers during the copy.
- Our first rule would have given the seat straight back to a server that an operator had just replaced, and was about to switch off. The map now notes that server's
  incarnation, and passes it over until it restarts. A mark that never ends would have left a repaired machine unused.

`status --json` still exits with 0, since scripts read it during faults on purpose.

**Tests.** `node`'s `domains`, and `huddle`'s `domains::the_status_…`. The simulation gives domains to half of its runs with replacements, and requires that seats then spread and come to rest.
