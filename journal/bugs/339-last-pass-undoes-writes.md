# 339. From Redis 6, the last pass of `--follow --replace` undoes clients' writes

**Fixed.** A model testing the fixes of the data tools found it.

**How it showed.** Keys that clients had written or deleted in Huddle were put back, though Redis hadn't changed
them.

**Cause.** Without `PEXPIRETIME` each reading gives another expiry, which passed for a change. The fix of [bug
279](279-follow-misses-bitfield.md) brought this in.

**Fix.** Contents are compared by themselves, and expiries within two seconds count as the same.

**Test.** The case `tools/last_pass_undoes_writes`, in `checks/finds`.

**Cost.** Four more bytes for each key.
