# 434. A stream that its sender's buffer cuts is never shed

**Open.** A model testing the fix of [bug 154](154-slow-pipeline-is-shed.md) found it, and it is that fix's price.

**How it shows.** Six connections sent too many `GET`s for 5 s, through buffers of 4 KiB. None was refused, and their backlog was still there 10 s later. Before that fix, it was gone within 0.4 s.

**Cause.** Such a sender's bytes are just those of one deep pipeline on a slow link, which must not be refused.

**No rule can mend both.** Take any stream, and a client that sends one pipeline of the same commands through a link that delivers the same pieces at the same times. If both read replies as they come, the gateway sees no difference.
So whatever sheds that stream also refuses a client that waits for its replies. We considered these:

| rule | whom it would refuse wrongly |
|---|---|
| only whole packets count as cuts, and no buffers | a pipeline through a proxy, a tunnel or TLS |
| shed a cut sender after some seconds | any pipeline that takes its link longer, as in bug 154, where they took 3.5 s |
| undo that fix | every slow pipeline beside a full gateway |

We keep the fix, because the old bug was worse. It refused clients that are promised to be only slowed. These senders get every answer, and other connections still get their turns.

**Test.** `a_stream_is_shed_though_its_senders_buffer_cuts_it`, in the gateway's `backlog.rs`, is expected to fail. So is `library/cut_streams_are_never_shed` in `checks/finds`, unless the machine keeps up with it.
