# Packs

**Chosen:** a value of over 512 bytes lies outside the leaves of LMDB's tree, in a *pack* of 64 KiB with
others. Its leaf holds a locator. `crates/store/src/table/format.rs` has the format.

## The problem

To prove a key absent, a read checks its two neighbours, whose checksums covered their whole values.
And a value of 2 KB took a page of 4 KB, [wherever we put it in the tree](storage-engines.md).
