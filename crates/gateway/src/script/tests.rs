//! Scripts in the sandbox, without a cluster. `.ci/stock/differential.py` compares them with Redis's.

use bytes::Bytes;
use huddle_item::Scratch;
use huddle_wire::UnixMillis;
use huddle_wire::data::Edit;
use huddle_wire::guard::Snapshot;

use super::lua;
use super::runners::{Ending, Item, Script};
use crate::resp::Protocol;

const ABSENT: Snapshot = Snapshot { stored: None, wall_time: UnixMillis(5_000_250) };

fn run(text: &str) -> Ending {
    let script = Script {
        digest: "digest".into(),
        text: text.to_owned().into(),
        keys: vec!["k".into()],
        arguments: vec![Bytes::from_static(b"\xff")],
        may_write: true,
        protocol: Protocol::Resp2,
    };
    lua::run(&script, Some(&Item { key: "k".into(), scratch: Scratch::of(&ABSENT) }))
}

/// The reply with spaces for line endings, and whether the item has changed.
#[track_caller]
fn reply(text: &str) -> (String, bool) {
    match run(text) {
        Ending::Replied { reply, changed } => {
            (String::from_utf8_lossy(&reply).replace("\r\n", " ").trim().into(), changed.is_some())
        }
        other => panic!("{text}: {other:?}"),
    }
}

#[test]
fn commands_see_each_other_and_the_servers_time() {
    let text = "redis.call('SET', KEYS[1], 1.5, 'PX', 70) \
        return {redis.call('GET', 'k'), redis.call('PTTL', 'k'), redis.call('TIME'), #ARGV[1], false, 2.9}";
    assert_eq!(reply(text), ("*6 $3 1.5 :70 *2 $4 5000 $6 250000 :1 $-1 :2".into(), true));
    assert_eq!(reply("return redis.call('GET', 'k')"), ("$-1".into(), false));
}

#[test]
fn a_time_to_live_runs_from_the_swap_and_a_time_of_day_stays() {
    let lifetime = |options: &str| {
        let Ending::Replied { changed, .. } = run(&format!("redis.call('SET', 'k', 1, {options})"))
        else {
            panic!()
        };
        let Some(Edit::Swap(swap)) = changed.unwrap().into_swap(&ABSENT) else { panic!() };
        swap.lifetime_millis
    };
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
        "pcall(redis.call, 'GET', 'other')",
        "pcall(redis.pcall, 'DEL', 'k', 'other')",
        "pcall(redis.call, 'SETRANGE', 'k', 2000000, 'x')",
        "pcall(redis.call, 'FLUSHALL')",
        "redis.call('DEL', 'k') redis.call('SADD', 'k', 1) pcall(redis.call, 'SRANDMEMBER', 'k', -1e7)",
        "pcall(redis.call, 'SELECT', 1)",
        "pcall(redis.call, 'HUDDLE.LOCATE', 'k')",
        "redis.call('LPUSH', 'k', 1)",
        "pcall(string.rep, 'x', 1e8)",
        "xpcall(function() return string.rep('x', 1e8) end, function() end)",
        "return cmsgpack.pack(1)",
        "redis.setresp(3)",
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
        r#"pcall(cjson.decode, '[' .. string.rep('{"":0},', 1e6) .. '0]')"#,
        "local v = string.rep('x', 1e6) pcall(cjson.encode, {v, v, v, v, v, v, v, v, v, v})",
        "return redis.pcall('LPUSH', 'k', 1)",
        "return {map = {a = 1}}",
        "return {1, {double = 3.5}}",
    ] {
        let ending = run(&format!("redis.call('SET', 'k', 1) {passing}"));
        assert!(matches!(ending, Ending::Wants(_) | Ending::Stopped(_)), "{passing}: {ending:?}");
    }
}

#[test]
fn a_script_reaches_nothing_outside_and_leaves_nothing_behind() {
    let names = "os io debug package require module dofile loadfile load loadstring print newproxy";
    for name in names.split(' ') {
        assert_eq!(reply(&format!("return type(rawget(_G, '{name}'))")).0, "$3 nil", "{name}");
    }
    assert!(matches!(run("\x1bLuaQ"), Ending::Invalid(_)));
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
