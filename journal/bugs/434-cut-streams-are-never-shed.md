# 434. A stream that its sender's buffer cuts is never shed

**Open.** A model testing the fix of [bug 154](154-slow-pipeline-is-shed.md) found it, and it is that fix's price.

**How it shows.** Six connections sent too many `GET`s for 5 s, through buffers of 4 KiB. None was refused, and their backlog was still there 10 s later. Before that fix, it was gone within 0.4 s.

**Cause.** Such a sender's bytes are just those of one deep pipeline on a slow link, which must not be refused. We keep the fix, since these senders are only slowed, and get every answer.

**Test.** `library/cut_streams_are_never_shed` in `checks/finds` is expected to fail, unless the machine keeps up with it.
