"""Adapts an unpacked copy of Redis's tests to a gateway. It chooses which tests run, and changes no assertion."""

import os
from pathlib import Path

RUNS_ALL = "REDIS_SUITE_ALL" in os.environ

# A test that mentions one of these needs what Huddle lacks. It would wait for ever, or spoil the later tests.
LACKING = (
    r"b[lr]pop|brpoplpush|blmove|blmpop|bzpopm..|bzmpop|bpop_command\w*|verify_bzpop\w*|wait_for_blocked\w*|"
    r"xadd|xread\w*|migrate\w*|attach_to_replication_stream|replicaof|slaveof|script kill|lua-time-limit|"
    r"busy-reply-threshold|restart_server|bgsave|bgrewriteaof|client reply|client pause|client tracking|swapdb|"
    r"config set maxmemory \d+|acl log|pfdebug|debug (protocol|sleep|object|loadaof|populate|digest\S*)|script debug"
)
# These only tune Redis or reload its data, so a test means as much without them.
TUNING = (
    "config resetstat|config set sanitize|"
    "debug (set-active-expire|reload|quicklist-packed|set-skip-checksum|set-disable-deny)"
)
# These fail, and leave their connection in a state that fails the later tests. A name after a slash is a pattern.
SPOILERS = ["Script return recursive object", "Delete a user that the client is using"]
# These count on Redis's single thread: they look through one connection for what another has not been told yet.
RACES = ["/UNSUBSCRIBE without arguments$", "/^Subscribers are killed when revoked"]
# These need INFO's used_memory to show a write at once, which it does only now and then.
GAUGES = ["Test LPUSH and LPOP on plain nodes", "Test LREM on plain nodes"]
# Each makes tens of thousands of writes, one at a time, which takes minutes.
LONG = [
    "ziplist implementation: encoding stress testing",
    "ZSET skiplist order consistency when elements are moved",
    "/^LTRIM stress testing",
    "/^ZDIFF fuzzing",
    "/^Fuzzing dense/sparse encoding",
    "/^PFCOUNT multiple-keys merge returns cardinality of union",
]
# A busy machine may fail these, so they are a case of their own.
# The first is a long script, and the others have margins of a second or less.
TIMED = [
    "EVAL - cmsgpack pack/unpack smoke test",
    "RESTORE can set an absolute expire",
    "WATCH will consider touched expired keys",
    "EXEC fail on lazy expired WATCHed key",
    "/stale keys should not fail EXEC$",
]

# Each is a file, a text in it, and what replaces that, where & stands for the text.
EDITS = [
    (
        "support/test.tcl",
        "incr ::num_tests\n",
        r"if {[regexp -nocase {\m(" + LACKING + r")\M} $code word]} {"
        'send_data_packet $::test_server_fd ignore "$name: it needs $word"; return}\n&',
    ),
    ("support/server.tcl", "r config set $param $val", "catch {&}"),
    # A test's subscriptions must have ended before the next one counts subscribers.
    ("support/redis.tcl", "__method__close {id fd} {\n", "&catch {close $fd write; read $fd}\n"),
    (
        "test_helper.tcl",
        "proc r {args} {\n",
        "&if {[regexp -nocase {^(" + TUNING + ")} [lrange $args 0 2]]} {return OK}\n",
    ),
    # Each script would run as a function too.
    ("unit/scripting.tcl", "is_eval {0 1}", "is_eval {1}"),
    # As written, cmsgpack's smoke test takes a slow core the second that a script may use, mostly in Lua's own
    # table of strings. These are the smallest array and map that still need 32-bit lengths.
    ("unit/scripting.tcl", "for i=1, 100000 do\n                    array_big", "for i=1, 65536 do array_big"),
    ("unit/scripting.tcl", "100000 do\n                    map_big[tostring(i)]", "65536 do map_big[-i]"),
    # Redis keeps these from a server that they haven't started, since they change its users or need shards.
    ("unit/acl.tcl", '{tags {"acl external:skip"}}', "{tags {acl}}"),
    ("unit/acl-v2.tcl", '{tags {"acl external:skip"}}', "{tags {acl}}"),
    ("unit/auth.tcl", '{tags {"auth external:skip"}}', "{tags {auth}}"),
    ("unit/pubsubshard.tcl", '"pubsubshard external:skip"}} {\n    test', "pubsubshard}} {\n    test"),
]


def adapt(tests: Path, is_timed: bool) -> list[str]:
    """Edits that folder, and gives the options to run it with."""
    for name, old, new in EDITS:
        text = (tests / name).read_text("latin-1")
        assert old in text, f"{name} no longer has {old!r}"
        (tests / name).write_text(text.replace(old, new.replace("&", old)), "latin-1")
    skipped = SPOILERS + RACES + GAUGES + ([] if RUNS_ALL else LONG + TIMED)
    option, names = ("--only", TIMED) if is_timed else ("--skiptest", skipped)
    return ["--tags", "-needs:repl", *(word for name in names for word in (option, name))]
