# 293. A recovery makes a server hold more than its own capacity

**Fixed.** A model testing disks and recoveries found it.

**How it showed.** `disks/recovery_passes_own_capacity`. A new server with `--capacity 1000000` was added to a recovery's seeds, and was ready in a cell of ten times that.

**Cause.** A server refused a higher capacity only if the map didn't list it, or still had the founding capacity. A charter lists every server that answered, and no rebuilt map counted as having the founding capacity.

**Fix.** A server without a map tells the survey its limits, and the tool makes no plan while the running cluster would have been refused by it. A new generation's map also keeps the mark that no order has set the capacity, so an emptied server with a lower one still refuses later.

**Test.** `own_limits::no_recovery_takes_a_server_past_its_own_capacity`, in `huddle/tests/cluster`.

**Cost.** None.
