# 342. With a Sentinel and TLS, or a tunnel, every tool fails

**Fixed.** A model testing the fixes of the data tools found it.

**How it showed.** With no failover, each exited with "can't tell whether ... has taken over".

**Cause.** The address that the Sentinels announce had to answer, though it is usually the same server's, and of no
use to the tool. The fix of [bug 269](269-follow-stays-on-the-old-primary.md) brought this in.

**Fix.** It must answer only if there has ever been a failover, and no replica follows the named server.

**Test.** The case `tools/sentinel_fails_every_tool`, in `checks/finds`.

**Cost.** Where it doesn't answer, a failover before the run is missed while some replica still follows the old
primary.
