-- Runs before each script, and returns the function that runs the script itself.
local message_of, describe, note_lack = ...
local raw_pcall, xpcall, error, tostring = pcall, xpcall, error, tostring

-- As in Redis, a command's error is caught as a string.
local function plain(ok, ...)
  if ok then return ok, ... end
  return ok, message_of((...))
end
function pcall(...) return plain(raw_pcall(...)) end

-- These reach files or the standard output, load bytecode, or run code while collecting garbage.
dofile, loadfile, load, loadstring, print, newproxy = nil

-- Redis has these. A script that fails after it has looked for one must change nothing.
local lacking = {bit = true, cmsgpack = true, coroutine = true, loadstring = true, os = true, struct = true}
local function lacks(_, name) note_lack(tostring(name)) end
setmetatable(redis, {__index = lacks})
setmetatable(cjson, {__index = lacks})

setmetatable(_G, {
  __index = function(_, name)
    if lacking[name] then note_lack(name) end
    error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
  end,
  __newindex = function() error("Attempt to modify a readonly table", 2) end,
})

return function(script) return xpcall(script, describe) end
