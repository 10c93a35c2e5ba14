# 273. `export` drops live keys by its own machine's clock

**Fixed.** A model testing the data tools found it.

**How it showed.** With the tool's clock two hours ahead, 1,000 sessions "had expired".

**Cause.** Expiries were compared with the tool's time of day. So they were where a restore compares a key that
exists, where a backup weighs the earlier file, and in an import from Redis 6.

**Fix.** All four ask the cells for their time, by `HUDDLE.CLUSTER TIME`. `TIME` wouldn't do, since the gateway
often runs on the tool's machine.

**Test.** The case `tools/export_trusts_its_own_clock`, in `checks/finds`.

**Cost.** One question a second. The tools need a gateway of their own release.
