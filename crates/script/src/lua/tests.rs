//! Scripts in the sandbox, without a cluster. `.ci/stock/differential.py` compares them with Redis's.

use std::cell::Cell;
use std::sync::Arc;

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::{Reply, Stored};
use huddle_wire::step::Action;

use crate::{Ending, Script, Task, Work, perform};

const TIME: UnixMillis = UnixMillis(5_000_250);

fn run(text: &str) -> Ending {
    run_on(text, None)
}

fn run_on(text: &str, stored: Option<Bytes>) -> Ending {
    perform(&work_of(text, stored), &drop).ending
}

fn work_of(text: &str, stored: Option<Bytes>) -> Work {
    let script = Script {
        digest: "digest".into(),
        text: text.to_owned().into(),
        keys: vec!["k".into()],
        arguments: vec![Bytes::from_static(b"\xff")],
        may_write: true,
        ..Script::default()
    };
    let (tasks, records) = ([Task::Script(Arc::new(script))].into(), vec![("k".into(), stored)]);
    Work { tasks, records, time: TIME, reply_bytes_max: usize::MAX, ..Work::default() }
}

/// The reply as in RESP3 with spaces for line endings, and whether anything has changed.
#[track_caller]
fn reply(text: &str) -> (String, bool) {
    match run(text) {
        Ending::Done { replies, steps, .. } => {
            (shown(&Reply::decode(replies[0].clone())), !steps.is_empty())
        }
        other => panic!("{text}: {other:?}"),
    }
}

fn shown(reply: &Reply) -> String {
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    let all = |start, all: Vec<&Reply>| {
        all.into_iter().fold(start, |so_far, it| format!("{so_far} {}", shown(it)))
    };
    match reply {
        Reply::Null => "$-1".into(),
        Reply::Status(word) => format!("+{}", text(word)),
        Reply::Error(error) => format!("-{error}"),
        Reply::Integer(number) => format!(":{number}"),
        Reply::Bulk(string) => format!("${} {}", string.len(), text(string)),
        Reply::Array(replies) => all(format!("*{}", replies.len()), replies.iter().collect()),
        Reply::Set(replies) => all(format!("~{}", replies.len()), replies.iter().collect()),
        Reply::Map(pairs) => {
            all(format!("%{}", pairs.len()), pairs.iter().flat_map(|it| [&it.0, &it.1]).collect())
        }
        other => format!("{other:?}"),
    }
}

/// The lifetime that the script's commit carries. With none, the expiry is the one that it worked out.
fn lifetime_of(ending: Ending) -> Option<i64> {
    let Ending::Done { steps, .. } = ending else { panic!("{ending:?}") };
    let Action::Put { lifetime_millis, .. } = steps[0].action else { panic!("{steps:?}") };
    lifetime_millis
}

#[test]
fn commands_see_each_other_and_the_servers_time() {
    let text = "redis.call('SET', KEYS[1], 1.5, 'PX', 70) \
        return {redis.call('GET', 'k'), redis.call('PTTL', 'k'), redis.call('TIME'), #ARGV[1], false, 2.9}";
    assert_eq!(reply(text), ("*6 $3 1.5 :70 *2 $4 5000 $6 250000 :1 $-1 :2".into(), true));
    assert_eq!(reply("return redis.call('GET', 'k')"), ("$-1".into(), false));
}

#[test]
fn a_time_to_live_runs_from_the_commit_and_a_time_of_day_stays() {
    let lifetime =
        |options: &str| lifetime_of(run(&format!("redis.call('SET', 'k', 1, {options})")));
    assert_eq!([lifetime("'PX', 70"), lifetime("'PXAT', 6000000")], [Some(70), None]);
}

#[test]
fn an_error_that_redis_would_give_keeps_the_earlier_writes() {
    let expected =
        "-ERR value is not an integer or out of range script: digest, on @user_script:2.";
    assert_eq!(
        reply("redis.call('SET', 'k', 'x')\nreturn redis.call('INCR', 'k')"),
        (expected.into(), true)
    );
}

#[test]
fn a_script_that_passes_one_of_our_limits_changes_nothing_even_if_it_catches_the_error() {
    for passing in [
        "pcall(redis.call, 'SETRANGE', 'k', 20000000, 'x')",
        "pcall(redis.call, 'FLUSHALL')",
        "redis.call('DEL', 'k') redis.call('SADD', 'k', 1) pcall(redis.call, 'SRANDMEMBER', 'k', -1e7)",
        "pcall(redis.call, 'HUDDLE.LOCATE', 'k')",
        "redis.call('XADD', 'k', 1)",
        "pcall(string.rep, 'x', 1e8)",
        "xpcall(function() return string.rep('x', 1e8) end, function() end)",
        "return cjson.new()",
        "local all = {} for i = 1, 100 do all[i] = string.rep('x', 1e6) .. i end",
        "local v = string.rep('x', 1e6) for i = 1, 100 do redis.call('SET', 'k', v) end",
        "local v = string.rep('x', 1e6) return {v, v, v, v, v, v, v, v, v}",
        "local cycle = {} cycle[1] = cycle return cycle",
        "local all = {} for i = 1, 7990 do all[i] = i .. '' end \
            pcall(redis.call, 'SREM', 'k', unpack(all))",
        "local all = {} for i = 1, 7990 do all[i] = i .. '' end redis.call('SREM', 'k', unpack(all))",
        r#"cjson.decode('"\255"')"#,
        r#"pcall(cjson.decode, '"a\nb"')"#,
        "pcall(cjson.decode, string.rep('[', 200) .. string.rep(']', 200))",
        "cjson.decode('[1e999]')",
        "pcall(cjson.decode, '0x1F')",
        "redis.call('RPUSH', 'k', unpack({}, 1, 9000))",
        "pcall(error, 'not enough memory') pcall(string.rep, 'x', 1e8)",
        r#"pcall(cjson.decode, '[' .. string.rep('{"":0},', 1e6) .. '0]')"#,
        "local v = string.rep('x', 1e6) pcall(cjson.encode, {v, v, v, v, v, v, v, v, v, v})",
        "return redis.pcall('XADD', 'k', 1)",
    ] {
        let ending = run(&format!("redis.call('SET', 'k', 1) {passing}"));
        assert!(matches!(ending, Ending::Stopped(_)), "{passing}: {ending:?}");
    }
}

#[test]
fn a_script_reaches_nothing_outside_and_leaves_nothing_behind() {
    let names = "os io debug package require module dofile loadfile print newproxy getfenv setfenv";
    for name in names.split(' ') {
        assert_eq!(reply(&format!("return type(rawget(_G, '{name}'))")).0, "$3 nil", "{name}");
    }
    assert!(reply("\x1bLuaQ").0.starts_with("-ERR Error compiling"));
    reply("string.len = nil rawset(_G, 'left', 1)");
    assert_eq!(reply("return {string.len('ab'), type(rawget(_G, 'left'))}").0, "*2 :2 $3 nil");
}

#[test]
fn a_script_that_has_written_nothing_returns_the_error_of_an_unknown_command_as_it_is() {
    let expected = "-ERR Unknown Redis command called from script";
    assert_eq!(reply("return redis.pcall('nosuch')"), (expected.into(), false));
}

#[test]
fn what_is_not_json_to_redis_either_can_be_caught() {
    let text = r"redis.call('SET', 'k', 1) return tostring(pcall(cjson.decode, '\128\4{'))";
    assert_eq!(reply(text), ("$5 false".into(), true));
}

/// The order of a table's keys depends on the order in which they were added.
#[test]
fn json_is_decoded_straight_into_lua_in_the_order_of_its_text() {
    let text = r#"local all = {}
        for _, name in ipairs({'z', 'y', 'x', 'k', 'c', 'b', 'a'}) do all[name] = 1 end
        return cjson.encode(cjson.decode('{"z":1,"y":1,"x":1,"k":1,"c":1,"b":1,"a":1}')) == cjson.encode(all)"#;
    assert_eq!(reply(text).0, ":1");
    let text = r#"return cjson.encode(cjson.decode('[null, true, -1, 1.5, "\\n", [[7]]]'))"#;
    assert_eq!(reply(text).0, r#"$29 [null,true,-1,1.5,"\n",[[7]]]"#);
}

/// Lua 5.1 counts these results in a signed integer, and then writes beyond its stack.
#[test]
fn unpacking_a_range_whose_length_overflows_is_an_error() {
    for range in ["0, 2^31 - 1", "-2^31, 2^31 - 1", "'-2', '2147483647'", "2^32, 2^32 + 2^31 - 1"] {
        let (text, _) = reply(&format!("return unpack({{1, 2}}, {range})"));
        assert!(text.contains("too many results to unpack"), "{range}: {text}");
    }
    assert_eq!(reply("return {unpack({1, 2, 3}, 2)}").0, "*2 :2 :3");
    assert_eq!(reply("return {select('#', unpack({}, -1, 1)), unpack({7})}").0, "*2 :3 :7");
}

/// The same, if its item had 700 ms to live.
fn lifetime_after(text: &str) -> Option<i64> {
    let stored = Stored { expires_at: Some(TIME.plus(700)), ..Stored::string(b"1") };
    lifetime_of(run_on(text, Some(stored.encode().into())))
}

#[test]
fn a_time_to_live_that_was_worked_out_from_the_clock_does_not_start_again_at_the_commit() {
    for text in [
        "redis.call('SET', 'k', 2, 'PX', redis.call('PTTL', 'k'))",
        "redis.call('PEXPIRE', 'k', redis.call('PTTL', 'k')) redis.call('INCR', 'k')",
        "redis.call('PEXPIRE', 'k', 699, 'LT')",
        "redis.call('EXPIRE', 'k', redis.call('TTL', 'k') + 1)",
        "redis.call('SET', 'k', 2, 'PX', redis.call('PEXPIRETIME', 'k') - 5000250)",
        "redis.call('SET', 'k', 2, 'EX', 5060 - redis.call('TIME')[1])",
        "redis.call('PEXPIRE', 'k', 70) return redis.call('PEXPIRETIME', 'k')",
    ] {
        assert_eq!(lifetime_after(text), None, "{text}");
    }
    let own = "redis.call('PEXPIRE', 'k', 70) return redis.call('PTTL', 'k')";
    assert_eq!(lifetime_after(own), Some(70));
}

/// If it ran from the read, a late commit would save a lock that has expired. Every gateway that had
/// found the key absent would then take it too.
#[test]
fn a_short_life_of_a_new_key_runs_from_the_commit_even_after_time_was_read() {
    let lifetime = |millis: i64| {
        let text = format!("redis.call('SET', 'k', redis.call('TIME')[1], 'NX', 'PX', {millis})");
        lifetime_of(run(&text))
    };
    assert_eq!([100, 3000, 3_600_000].map(lifetime), [Some(100), Some(3000), None]);
}

#[test]
fn a_library_that_was_looked_for_with_rawget_is_lacking_too() {
    for lacking in ["rawget(redis, 'none')()", "rawget(cjson, 'new')()"] {
        let ending = run(&format!("redis.call('SET', 'k', 1) {lacking}"));
        assert!(matches!(ending, Ending::Stopped(_)), "{lacking}: {ending:?}");
    }
    assert_eq!(reply("return {rawget({7}, 1), type(rawget(_G, 'mine'))}").0, "*2 :7 $3 nil");
}

#[test]
fn a_scripts_own_error_is_never_taken_for_a_limit() {
    for text in
        ["stack overflow", "not enough memory", "out of Lua stack", "error in error handling"]
    {
        for failing in [
            "error(text)",
            "return error(text, 0)",
            "error({err = text})",
            "assert(false, text)",
            "pcall(error, text)",
            "error(select(2, pcall(error, text)))",
            "xpcall(error, function() return text end)",
            "xpcall(function() error(text) end, tostring)",
            "coroutine.wrap(error)(text)",
            "coroutine.resume(coroutine.create(error), text)",
            "return _G[text]",
            "pcall(cjson.decode, '0xygen')",
        ] {
            let ending = run(&format!("redis.call('SET', 'k', 1) local text = '{text}' {failing}"));
            assert!(
                matches!(&ending, Ending::Done { steps, .. } if steps.len() == 1),
                "{failing}: {ending:?}"
            );
        }
    }
    assert!(reply("\nreturn error('mine')").0.starts_with("-ERR user_script:2: mine script: "));
    assert!(reply("assert(nil)").0.starts_with("-ERR user_script:1: assertion failed! "));
    assert_eq!(reply("return {assert(1, 2, 3)}").0, "*3 :1 :2 :3");
}

#[test]
fn a_long_string_or_comment_may_have_brackets_inside() {
    for (text, expected) in [
        ("return [[a [[ b]]", "a [[ b"),
        ("--[[ it's [[ ]] return [[[[ ]=] ]=]]", "[[ ]=] ]="),
        ("-- it's [[\nreturn '\\'[[' .. [=[ [[ ]] ]=] .. [[[[]]", "'[[ [[ ]] [["),
        ("return loadstring('return [[ [[]]')()", " [["),
    ] {
        assert_eq!(reply(text).0, format!("${} {expected}", expected.len()));
    }
    assert!(reply("return [[a [[ b").0.contains("Error compiling"));
}

#[test]
fn no_construct_hides_a_passed_limit() {
    let hiding = [
        "coroutine.resume(coroutine.create(pass))",
        "pcall(coroutine.wrap(pass))",
        "load(pass)",
        "redis.error_reply(setmetatable({}, {__tostring = pass})) pass()",
        "xpcall(error, pass)",
        "xpcall(pass, error)",
        "pcall(table.sort, {1, 2}, pass)",
        "pcall(string.gsub, 'a', 'a', pass)",
    ];
    // Near the end of the stack, looking at an error can itself fail.
    let deep = (180..205).map(|depth| {
        format!(
            "local function down(n) if n == 0 then pass() end pcall(down, n - 1) end down({depth})"
        )
    });
    for hiding in hiding.map(String::from).into_iter().chain(deep) {
        for passing in ["string.rep('x', 2^27)", r#"cjson.decode('"\255"')"#] {
            let text =
                format!("redis.call('SET', 'k', 1) local function pass() {passing} end {hiding}");
            assert!(matches!(run(&text), Ending::Stopped(_)), "{text}: {:?}", run(&text));
        }
    }
}

#[test]
fn making_a_reply_runs_none_of_the_scripts_code() {
    let odd = "setmetatable({}, {__tostring = function() redis.call('SET', 'k', 1) end})";
    for text in [format!("return redis.error_reply({odd})"), format!("error({odd})")] {
        assert!(!reply(&text).1, "{text}");
    }
}

#[test]
fn a_handler_gets_a_commands_error_as_a_table() {
    let handle = |body| {
        reply(&format!("return {{xpcall(function() {body} end, function(e) return e.err end)}}")).0
    };
    assert_eq!(handle("redis.call('SET', 'k', 1, 2)"), "*2 $-1 $16 ERR syntax error");
    assert_eq!(handle("error({err = 'MINE'})"), "*2 $-1 $4 MINE");
}

#[test]
fn json_may_have_the_loose_numbers_that_redis_takes() {
    let text = r#"return cjson.encode({cjson.decode('007'), cjson.decode('1.'),
        cjson.decode('[+1, -.5, "+1\\" 007"]'), (pcall(cjson.decode, '.5')), (pcall(cjson.decode, '1x'))})"#;
    assert_eq!(reply(text).0, r#"$37 [7,1,[1,-0.5,"+1\" 007"],false,false]"#);
    for number in ["nan", "[-Infinity]", "0x1F"] {
        let ending = run(&format!("pcall(cjson.decode, '{number}')"));
        assert!(matches!(ending, Ending::Stopped(_)), "{number}: {ending:?}");
    }
}

#[test]
fn the_version_is_also_a_number() {
    assert_eq!(reply("return redis.REDIS_VERSION_NUM").0, format!(":{}", 0x07_02_00));
}

#[test]
fn a_seed_gives_the_numbers_that_it_gives_in_redis() {
    let text =
        "math.randomseed(42) return {math.random(1000), math.random(-5, 5), math.random() * 1e6}";
    assert_eq!(reply(text).0, "*3 :745 :-2 :111085");
}

#[test]
fn an_absent_value_has_a_digest() {
    let digest = reply("return redis.sha1hex(redis.call('GET', 'k'))").0;
    assert_eq!(digest, "$40 da39a3ee5e6b4b0d3255bfef95601890afd80709");
}

#[test]
fn a_large_number_is_a_name_in_json() {
    assert_eq!(reply("return cjson.encode({[5551234567] = 1})").0, r#"$16 {"5551234567":1}"#);
}

#[test]
fn a_status_or_an_error_keeps_its_bytes() {
    let error = huddle_commands::Error::Raised(Bytes::from_static(b"ERR \xff"));
    for (kind, expected) in
        [("status", Reply::Status(Bytes::from_static(b"\xff"))), ("error", Reply::Error(error))]
    {
        let ending = run(&format!("return redis.{kind}_reply(ARGV[1])"));
        assert!(
            matches!(&ending, Ending::Done { replies, .. } if replies[0] == expected.encode()),
            "{ending:?}"
        );
    }
}

/// The expected texts here and below are those of Redis 7.2.11.
#[test]
fn a_number_is_passed_to_a_command_with_the_fewest_digits() {
    let text = "local all = {} for _, it in ipairs{19.99, 1e18, 4.7e18, 1e21, 123456789e15, 1e-6, 1.5e-7, \
        0.00012345678, 123456.789012345, 1234.56789012345, 1/0, -1/0, -0.0, 2^63, -1e105} do \
        all[#all + 1] = redis.call('ECHO', it) end return {ok = table.concat(all, ' ')}";
    let expected = "+19.99 1000000000000000000 4.7e+18 1e+21 1.23456789e+23 0.000001 1.5e-7 1.2345678e-4 \
        1.23456789012345e+5 1234.56789012345 inf -inf 0 9223372036854776000 -1e+105";
    assert_eq!(reply(text).0, expected);
}

#[test]
fn a_first_line_that_redis_would_refuse_is_refused() {
    for (line, expected) in [
        ("#!lua flags=nowrites", "-ERR Unexpected flag in script shebang: nowrites"),
        ("#!lua flags=no-writes,", "-ERR Unexpected flag in script shebang: "),
        ("#!lua name=x", "-ERR Unknown lua shebang option: name=x"),
        ("#!js", "-ERR Unexpected engine in script shebang: #!js"),
        (
            "#!lua flags=allow-oom,no-writes\r",
            "-ERR Write commands are not allowed from read-only scripts.",
        ),
    ] {
        let (reply, has_written) = reply(&format!("{line}\nreturn redis.pcall('SET', 'k', 1)"));
        assert_eq!((&reply[..], has_written), (expected, false));
    }
    assert_eq!(reply("#!lua flags=\nreturn redis.call('SET', 'k', 1)"), ("+OK".into(), true));
}

#[test]
fn the_rest_of_redis_7_2_is_there() {
    for (text, expected) in [
        ("redis.set_repl(redis.REPL_ALL) return redis.acl_check_cmd('get', 'k')", ":1"),
        ("return {bit.tohex(-1, -4), bit.tobit(2^40 + 1.5), bit.bor(1, 6)}", "*3 $4 FFFF :2 :7"),
        ("return {struct.unpack('>hc0', struct.pack('>hc0', 2, 'abc'))}", "*2 $2 ab :5"),
        ("return (cmsgpack.unpack(cmsgpack.pack({-200, 'a'}, {b = 1.5})))", "*2 :-200 $1 a"),
        ("return {cmsgpack.unpack_limit('\\1\\2\\3', 2, 1)}", "*3 :-1 :2 :3"),
        ("return redis.error_reply(1)", "-ERR wrong number or type of arguments"),
        ("return redis.pcall('MULTI')", "-ERR This Redis command is not allowed from script"),
        (
            "return {{map = {a = 1}}, {set = {a = true}}, {double = 1e30}}",
            "*3 %1 $1 a :1 ~1 $1 a Double(b\"1e+30\")",
        ),
        (
            "redis.setresp(3) return {type(redis.call('GET', 'k')), false}",
            "*2 $3 nil Boolean(false)",
        ),
        (
            "redis.call('HSET', 'k', 'f', 'v') redis.setresp(3) return redis.call('HGETALL', 'k').map.f",
            "$1 v",
        ),
        (
            "return loadstring('return 1')() + coroutine.wrap(function() coroutine.yield(2) end)()",
            ":3",
        ),
        ("return coroutine.wrap(function() return redis.call('INCR', 'k') end)()", ":1"),
        (
            "return {type(loadstring(string.dump(function() end))), type(loadstring('('))}",
            "*2 $3 nil $3 nil",
        ),
    ] {
        assert_eq!(reply(text).0, expected, "{text}");
    }
}

#[test]
fn a_guess_that_never_returns_has_reported_half_of_its_keys() {
    let (work, last) =
        (work_of("for i = 1, 900 do redis.call('GET', i) end", None), Cell::new(None));
    perform(&work, &|ending| last.set(Some(ending)));
    let last = last.take();
    assert!(matches!(&last, Some(Ending::Wants { keys, .. }) if keys.len() >= 450), "{last:?}");
}

#[test]
fn one_run_finds_all_the_keys_that_a_loop_lacks() {
    let ending = run(
        "for i = 1, 3 do redis.call('INCR', 'n' .. i) end redis.call('SELECT', 1) redis.call('GET', 'k')",
    );
    let keys = [&b"n1"[..], b"n2", b"n3", b"\xff\x01k"].map(Bytes::from_static).into();
    assert_eq!(
        ending,
        Ending::Wants { keys, lacks: vec![(0, "n1".into())], has_read_clock: false }
    );
    let endless = run("while not redis.call('GET', 'other') do end");
    assert!(matches!(endless, Ending::Wants { .. }), "{endless:?}");
}

#[test]
fn fuzz_what_scripts_decode() {
    let examples: [&[u8]; 4] = [
        br#"{"a": [1.5e3, null, "\ud83d\ude00"], "b": {}}"#,
        b"\x82\xa1a\x93\xcb\x3f\xf8\0\0\0\0\0\0\xc0\xdc\0\x01\xd1\xff\0\x01\xdb\0\0\0\x01x",
        b">!4 b x I3 i8 c2 s d",
        b"<B c0 H l T f",
    ];
    huddle_fuzz::fuzz("what scripts decode", &examples, |input| {
        let quoted = String::from_iter(input.iter().map(|byte| format!("\\{byte:03}")));
        let text = format!(
            "local input, filling = '{quoted}', string.rep('\\1\\0', 32)
            local is_json = pcall(function() cjson.encode(cjson.decode(input)) end)
            pcall(function() cmsgpack.pack(cmsgpack.unpack(input)) end)
            return pcall(function() struct.pack(input, struct.unpack(input, filling)) end) or is_json"
        );
        matches!(run(&text), Ending::Done { replies, .. } if replies[0] == Reply::Integer(1).encode())
    });
}

#[test]
fn a_handler_that_throws_is_no_limit() {
    for (handler, message) in [
        ("error", "error in error handling"),
        ("function(e) error('again: ' .. e) end", "error in error handling"),
        ("nil", "error in error handling"),
        ("function(e) if e == 'first' then error('second', 0) end return e end", "second"),
    ] {
        let text = format!(
            "redis.call('set', 'k', 1) return {{xpcall(function() error('first', 0) end, {handler})}}"
        );
        assert_eq!(reply(&text), (format!("*2 $-1 ${} {message}", message.len()), true));
    }
    for body in ["string.rep('x', 1e8)", "local function f() f() end f()"] {
        let ending = run(&format!("xpcall(error, function() {body} end)"));
        assert!(matches!(ending, Ending::Stopped(_)), "{body}: {ending:?}");
    }
}

#[test]
fn a_script_may_catch_the_limit_on_unpack_that_redis_has_too() {
    let text = "redis.call('SET', 'k', 1) local all = {}
        while pcall(function() return #{unpack(all)} end) do
            for _ = 1, #all < 7900 and 100 or 1 do all[#all + 1] = 1 end
        end
        return #all";
    assert_eq!(reply(text), (":8000".into(), true));
}

#[test]
fn a_length_in_a_packed_string_may_be_text() {
    assert_eq!(reply("return {struct.unpack('c1c0', '2abc')}").0, "*2 $2 ab :4");
}

#[test]
fn fuzz_the_text_of_scripts() {
    let examples = [
        "#!lua flags=no-writes,allow-stale\nreturn 1",
        "return [[a [[b]] .. [==[c]]]==] -- [[ d\n .. '[[\\'' --[[ [[ ]] .. \"]]\"",
    ];
    huddle_fuzz::fuzz("the text of scripts", &examples, |text| {
        super::compile(text) == Ok(Reply::OK)
    });
}

#[test]
fn a_call_with_very_many_arguments_runs_or_stops_its_script() {
    for call in ["redis.call(", "redis.pcall(", "pcall(redis.call,"] {
        for count in 7900..=7997 {
            let text = format!(
                "local all = {{}} for i = 1, {count} do all[i] = 1 end
                local first, second = {call} 'LPUSH', 'k', unpack(all)) return second or first"
            );
            match run(&text) {
                Ending::Done { replies, .. } => {
                    assert_eq!(Reply::decode(replies[0].clone()), Reply::Integer(count))
                }
                _ => assert!(count > 7900),
            }
        }
    }
}
