"""The Lua scripts that differential.py sends. KEYS[1] is always a key."""

# ARGV is a command on the key.
WRAPPERS = [
    "return redis.call(unpack(ARGV))",
    "return redis.pcall(unpack(ARGV))",
    "local reply = redis.pcall(unpack(ARGV))\nreturn {type(reply), reply, redis.call('TYPE', KEYS[1])}",
    "return {pcall(redis.call, unpack(ARGV))}",
    "local ok, reply = pcall(redis.call, unpack(ARGV)) return {tostring(ok), reply}",
    "redis.call(unpack(ARGV))\nredis.call(unpack(ARGV))\nerror('after the writes')",
]

# ARGV is a value, an integer that may be malformed, and a field.
ON_KEY = [
    "if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('del', KEYS[1]) end return 0",
    "local sum = redis.call('incrby', KEYS[1], ARGV[2])\nif sum == 1 then redis.call('expire', KEYS[1], 2e6) end\nreturn sum",
    "if redis.call('exists', KEYS[1]) == 1 then return redis.call('incrby', KEYS[1], ARGV[2]) else return false end",
    "redis.call('del', KEYS[1]) for i = 1, 5 do redis.call('hset', KEYS[1], 'a', i / 4) end return redis.call('hgetall', KEYS[1])",
    "redis.call('sadd', KEYS[1], ARGV[3]) local all = redis.call('smembers', KEYS[1]) table.sort(all) return all",
    "redis.call('del', KEYS[1]) redis.call('sadd', KEYS[1], 7) return {redis.call('srandmember', KEYS[1], -2), redis.call('spop', KEYS[1])}",
    "redis.call('set', KEYS[1], 0.1, 'px', 3e9) return {redis.call('get', KEYS[1]), redis.call('ttl', KEYS[1])}",
    "redis.call('set', KEYS[1], cjson.encode({ARGV[2], {count = 2}})) return cjson.decode(redis.call('get', KEYS[1]))[2].count",
    "return redis.call('hmget', KEYS[1], 'none', ARGV[3])",
    "return redis.call('set', KEYS[1], {})",
]

# ARGV is a value, and an integer that may be malformed.
PURE = [
    "",
    "return {1, 2.9, -2.9, true, false, 'x', {}, {{3}}, nil, 4}",
    "return {ARGV[1], #KEYS, tonumber(ARGV[2]) or 'none', 1e300, tostring(1e15), tostring(2^53)}",
    "return {ok = 'FINE'}",
    "return {{err = 'WRONG inside'}, {ok = 'a\\nb'}}",
    "return redis.error_reply('LIMIT reached')",
    "return redis.error_reply('lonely')",
    "return redis.status_reply('PONG')",
    "return {redis.sha1hex(ARGV[1]), redis.call('ping'), redis.call('echo', 5)}",
    "return redis.call()",
    "return redis.call('get')",
    "return redis.pcall('nosuch')",
    "return missing",
    "created = 1",
    "local nothing\nreturn nothing.field",
    "error({err = 'CUSTOM failure'})",
    "error('plain', 0)",
    "return {pcall(error, 'caught')}",
    "return {xpcall(function() error('inner', 0) end, function(failure) return failure .. '!' end)}",
    "return 1 +",
    "#!lua flags=no-writes\nreturn redis.pcall('del', KEYS[1])",
    "return {string.format('%5.2f %q', math.pi, 'a'), ('abc'):gsub('%a', '%0%0'), table.concat({1, 2}, '-'), math.fmod(7, 4)}",
    "return cjson.encode({ARGV[1], 0.1, 1e20, -7, true, cjson.null, {}, {[1] = 1, [3] = 3}, {a = {b = '/'}}, {[0.5] = 1}})",
    "return cjson.encode({a = 1, b = 2, count = 3, [7] = 4})",
    "return cjson.encode({[1] = 1, [99] = 2})",
    "return cjson.encode(0 / 0)",
    "return cjson.encode(type)",
    """local all = cjson.decode('[1.5e2, "\\\\u00e9", null, {"a": [false]}]') return {all[1], all[2], all[3] == cjson.null, #all[4].a}""",
    "return (pcall(cjson.decode, '{broken'))",
]
