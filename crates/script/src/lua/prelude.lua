-- Runs before each script, and returns the function that runs the script itself.
-- luacheck: globals pcall xpcall unpack coroutine load rawget
local message_of, as_raised, describe, note_lack, note_error, library = ...
local raw_pcall, raw_xpcall, error, tostring = pcall, xpcall, error, tostring

-- As in Redis, a command's error is caught as a string. Catching a limit of Huddle's own doesn't undo it.
local function plain(ok, ...)
  if ok then return ok, ... end
  note_error((...))
  return ok, message_of((...))
end
function pcall(...) return plain(raw_pcall(...)) end

-- As deep as Lua lets calls through C go.
local HANDLER_CALLS_MAX = 200

-- No handler sees an error for want of memory. What a handler returns is the script's own, and no error.
local function watched(body, handler, is_uncaught)
  local is_handled = false
  local function noted(ok, ...)
    if not (ok or is_handled) then note_error((...)) end
    return ok, ...
  end
  return noted(raw_xpcall(body, function(failure)
    -- Lua gives a handler its own error until the stack is full, which would look like a limit.
    local ok
    for _ = 1, HANDLER_CALLS_MAX do
      note_error(failure, is_uncaught)
      ok, failure = raw_pcall(handler, failure)
      if ok then break end
    end
    if not ok then
      note_error(failure)
      failure = "error in error handling"
    end
    is_handled = true
    return failure
  end))
end
function xpcall(body, handler) return watched(body, function(failure) return handler(as_raised(failure)) end) end

-- Lua 5.1 counts the results in a signed integer, and writes beyond its stack if that overflows.
local raw_unpack, tonumber, type = unpack, tonumber, type
function unpack(...)
  local list, first, last = ...
  if type(list) == "table" then
    local from, to = tonumber(first) or 1, tonumber(last) or #list
    if not (-2^29 < from and from < 2^29 and -2^29 < to and to < 2^29) then
      error("too many results to unpack", 2)
    end
  end
  return raw_unpack(...)
end

-- A coroutine catches errors too.
local raw_resume = coroutine.resume
local function resumed(ok, ...)
  if ok then return ok, ... end
  note_error((...))
  return ok, as_raised((...))
end
function coroutine.resume(...) return resumed(raw_resume(...)) end

-- Lua's own would take bytecode, and hide its reader's errors.
local loadstring, concat = loadstring, table.concat
function load(reader, name)
  local pieces = {}
  repeat
    local ok, piece = plain(raw_pcall(reader))
    if not ok then return nil, piece end
    pieces[#pieces + 1] = piece
  until piece == nil or piece == ""
  return loadstring(concat(pieces), name or "=(load)")
end

-- These reach files or the standard output, or run code while collecting garbage. Redis lacks them too.
for _, name in ipairs({"dofile", "loadfile", "print", "newproxy", "getfenv", "setfenv"}) do rawset(_G, name, nil) end

-- Redis has more in its libraries. A script that fails after it has looked for that must change nothing.
local raw_get, raw_set, globals, setmetatable = rawget, rawset, _G, setmetatable
local partial = {}
local function lacks(_, name) note_lack(tostring(name)) end
local function in_part(names)
  partial[names] = true
  return setmetatable(names, {__index = lacks})
end
in_part(redis)
local function find_library(name)
  local found = library(name)
  if found then raw_set(globals, name, in_part(found)) end
  return found
end
function rawget(from, name)
  local value = raw_get(from, name)
  if value == nil and from == globals then return find_library(name) end
  if value == nil and partial[from] then lacks(from, name) end
  return value
end

setmetatable(_G, {
  __index = function(_, name)
    return find_library(name)
      or error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
  end,
  __newindex = function() error("Attempt to modify a readonly table", 2) end,
})

return function(script) return watched(script, describe, true) end
