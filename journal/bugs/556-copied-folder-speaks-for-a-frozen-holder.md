# 556. A copy of a folder at its server's address speaks for that frozen server

**Open.** A model inferred it from the code, and a scripted test shows it. It is new in 0.8. The promises assume that nobody does this.

**How it shows.** A holder of bundles is frozen. A second machine starts with its folder's id, at its address, and says that the earlier process has ended. An owner then writes without a fence.
The first machine thaws, and gives the old value to a gateway that reaches only its cell.

**Cause.** A process answers for the earlier ones of its folder and address, since it holds that folder's lock. A copy has a lock of its own.

**What we considered.** We built neither of these.

| option | why it lost |
|---|---|
| Add the kernel's boot id to the folder's mark | A copy on another machine no longer passes, but neither does the same machine after a reboot. The two look the same to everybody else. After a power cut that also took a gateway, each owner would need a ban, and writes would wait for an operator. |
| Have the new process wait 33 s before it answers | A router's [lease](552-confirm-off-leaves-old-values.md) is renewed meanwhile, so it bounds nothing here. Holders would need leases of their own, which a frozen clock defeats. |

The first is right, at that price. It may be worth paying if the peers' fences can be made to cover a rebooted holder.

**Test.** `nor_does_one_that_has_its_address_and_its_folders_id`, in the node's `vouching.rs`, is expected to fail.
