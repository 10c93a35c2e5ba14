-- Runs before each script, and returns the function that runs the script itself.
local message_of, as_raised, describe, note_lack, note_error = ...
local raw_pcall, raw_xpcall, error, tostring = pcall, xpcall, error, tostring

-- As in Redis, a command's error is caught as a string. Catching a limit of Huddle's own doesn't undo it.
local function caught(failure)
  local message = message_of(failure)
  note_error(message)
  return message
end
local function plain(ok, ...)
  if ok then return ok, ... end
  return ok, caught((...))
end
function pcall(...) return plain(raw_pcall(...)) end

local function noted(ok, ...)
  if not ok then caught((...)) end
  return ok, ...
end
function xpcall(body, handler)
  return noted(raw_xpcall(body, function(failure)
    caught(failure)
    return handler(as_raised(failure))
  end))
end

-- Lua 5.1 counts the results in a signed integer, and writes beyond its stack if that overflows.
local raw_unpack, tonumber, type = unpack, tonumber, type
function unpack(list, first, last)
  if type(list) == "table" then
    local from, to = tonumber(first) or 1, tonumber(last) or #list
    if not (-2^29 < from and from < 2^29 and -2^29 < to and to < 2^29) then
      error("too many results to unpack", 2)
    end
  end
  return raw_unpack(list, first, last)
end

-- These reach files or the standard output, load bytecode, run code while collecting garbage, or catch
-- an error unseen.
dofile, loadfile, load, loadstring, print, newproxy, coroutine = nil

-- Redis has these. A script that fails after it has looked for one must change nothing.
local lacking = {
  bit = true, cmsgpack = true, coroutine = true, load = true, loadstring = true, os = true, struct = true,
}
local function lacks(_, name) note_lack(tostring(name)) end
setmetatable(redis, {__index = lacks})
setmetatable(cjson, {__index = lacks})
local raw_get, globals, redis, cjson = rawget, _G, redis, cjson
function rawget(from, name)
  local value = raw_get(from, name)
  if value == nil and (from == redis or from == cjson or from == globals and lacking[name]) then
    lacks(from, name)
  end
  return value
end

setmetatable(_G, {
  __index = function(_, name)
    if lacking[name] then note_lack(name) end
    error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
  end,
  __newindex = function() error("Attempt to modify a readonly table", 2) end,
})

return function(script) return raw_xpcall(script, describe) end
