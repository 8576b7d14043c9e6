-- Builds all that a script can see, and the function that runs one.

local native = ...
local error, next, pcall, select, type = error, next, pcall, select, type
local find, rep, sub, concat, sort = native.find, string.rep, string.sub, table.concat, table.sort

-- These belong to the script that is running.
local invoke, guard, is_resp3

-- Errors ------------------------------------------------------------------------------------------------------------------------

-- A script that must end cannot catch that.
local function caught(has_returned, ...)
  if has_returned then return true, ... end
  local problem = ...
  if type(problem) == "userdata" then problem = native.describe(problem) end
  guard(problem == "not enough memory")
  return false, problem
end

local function as_text(has_returned, ...)
  local problem = ...
  if not has_returned and type(problem) == "table" and type(rawget(problem, "err")) == "string" then
    return false, problem.err
  end
  return has_returned, ...
end

local function protected(...) return as_text(caught(pcall(...))) end

-- Lua's own would run the handler where no hook can end it.
local function handled(work, handler)
  return (function(has_returned, ...)
    if has_returned then return true, ... end
    return false, (select(2, protected(handler, ...)))
  end)(protected(work))
end

-- Functions of C that count in 32 bits ------------------------------------------------------------------------------------------

local INDEX_MAX = 2 ^ 31 - 1

-- Lua's own overflows in counting a wide range, and then writes past the end of its stack.
local function checked_unpack(list, first, last)
  if first ~= nil and type(list) == "table" then
    local from, to = tonumber(first), last == nil and #list or tonumber(last)
    if from and to and not (math.abs(from) <= INDEX_MAX and math.abs(to) <= INDEX_MAX and to - from < INDEX_MAX / 2) then
      error("too many results to unpack", 2)
    end
  end
  return unpack(list, first, last)
end

-- Functions of C that could run for hours ---------------------------------------------------------------------------------------

local function captures(text, first, last, ...)
  if first and select("#", ...) == 0 then return sub(text, first, last) end
  if first then return ... end
  return nil
end

string.find, string.dump, string.gfind = find, nil, nil

function string.match(text, pattern, from) return captures(text, find(text, pattern, from)) end

function string.gmatch(text, pattern)
  local from = 1
  text, pattern = sub(text, 1), sub(pattern, 1, 1) == "^" and "%" .. pattern or pattern
  local function step(first, last, ...)
    from = first and math.max(first, last) + 1 or #text + 2
    return captures(text, first, last, ...)
  end
  return function() if from <= #text + 1 then return step(find(text, pattern, from)) end end
end

local function filled(template, whole, ...)
  local pieces, from = {}, 1
  while true do
    local at = find(template, "%", from, true)
    pieces[#pieces + 1] = sub(template, from, (at or 0) - 1)
    if not at then return concat(pieces) end
    local mark = sub(template, at + 1, at + 1)
    local index = tonumber(mark)
    pieces[#pieces + 1] = not index and mark or select(index + 1, whole, ...) or error("invalid capture index", 0)
    from = at + 2
  end
end

function string.gsub(text, pattern, with, count_max)
  local pieces, count, copied, from, kind = {}, 0, 0, 1, type(with)
  local function replace(first, last, ...)
    if not first then return false end
    local whole, new = sub(text, first, last), nil
    if kind == "function" then
      new = with(captures(text, first, last, ...))
    elseif kind == "table" then
      new = with[(captures(text, first, last, ...))]
    else
      new = filled(with, whole, captures(text, first, last, ...))
    end
    pieces[#pieces + 1] = sub(text, copied + 1, first - 1) .. (new or whole)
    count, copied, from = count + 1, last, math.max(first, last) + 1
    return sub(pattern, 1, 1) ~= "^"
  end
  text = sub(text, 1)
  while count < (tonumber(count_max) or math.huge) and from <= #text + 1 and replace(find(text, pattern, from)) do end
  return concat(pieces) .. sub(text, copied + 1), count
end

function string.rep(text, count)
  text = text == "" and "" or rep(text, count)
  if #text > 2 ^ 20 then native.check_time() end
  return text
end

-- No hook runs while one function of C calls another.
local function hooked(work)
  return type(work) == "function" and function(left, right) return (work(left, right)) end or work
end

function table.sort(list, is_before) return sort(list, hooked(is_before) or function(left, right) return left < right end) end

for _, name in ipairs({ "foreach", "foreachi" }) do
  local walk = table[name]
  table[name] = function(list, visit) return walk(list, hooked(visit)) end
end

-- No script has the memory for a longer list, but a table of a few items can pass for one.
local SHIFT_MAX = 2 ^ 22

local function check_place(name, list, place)
  place = type(list) == "table" and tonumber(place)
  if place and not (math.abs(place) <= INDEX_MAX and #list - place <= SHIFT_MAX) then
    error("bad argument #2 to '" .. name .. "' (position out of bounds)", 3)
  end
end

local insert, remove = table.insert, table.remove

function table.insert(list, ...)
  if select("#", ...) > 1 then check_place("insert", list, ...) end
  return insert(list, ...)
end

function table.remove(list, place)
  if place then check_place("remove", list, place) end
  return remove(list, place)
end

-- The cell ----------------------------------------------------------------------------------------------------------------------

math.random, math.randomseed = native.random, native.randomseed

local redis = {
  LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3,
  REPL_NONE = 0, REPL_AOF = 1, REPL_SLAVE = 2, REPL_REPLICA = 2, REPL_ALL = 3,
  REDIS_VERSION = "7.2.4", REDIS_VERSION_NUM = 0x070204,
  sha1hex = native.sha1hex,
}

function redis.pcall(...) return (invoke(is_resp3, select("#", ...), { ... })) end

function redis.call(...)
  local reply = invoke(is_resp3, select("#", ...), { ... })
  if type(reply) == "table" and reply.err then error(reply) end
  return reply
end

function redis.status_reply(text) return { ok = sub(text, 1) } end

function redis.error_reply(text)
  text = sub(text, sub(text, 1, 1) == "-" and 2 or 1)
  return { err = find(text, " ", 1, true) and text or "ERR " .. text }
end

function redis.setresp(version)
  if version ~= 2 and version ~= 3 then error("RESP version must be 2 or 3.", 2) end
  is_resp3 = version == 3
end

function redis.set_repl(mode)
  if mode ~= redis.REPL_ALL then error("every write of a script is saved and replicated", 2) end
end

function redis.replicate_commands() return true end

function redis.log() end

-- What scripts see --------------------------------------------------------------------------------------------------------------

-- Each is empty, and shows a table that no script can reach.
local views = {}

local function view_of(shown)
  local refuse = function() error("Attempt to modify a readonly table", 2) end
  views[#views + 1] = setmetatable({}, { __index = shown, __newindex = refuse, __metatable = false })
  return views[#views]
end

local globals = {
  pcall = protected, xpcall = handled, unpack = checked_unpack, redis = view_of(redis), server = view_of(redis),
}
for _, name in ipairs({
  "_VERSION", "assert", "error", "getmetatable", "ipairs", "next", "pairs", "rawequal", "rawget", "rawset", "select",
  "setmetatable", "tonumber", "tostring", "type",
}) do
  globals[name] = _G[name]
end
for _, name in ipairs({ "math", "string", "table" }) do globals[name] = view_of(_G[name]) end
for _, name in ipairs({ "bit", "cjson", "cmsgpack", "struct" }) do globals[name] = view_of(native[name]) end
globals._G = view_of(globals)
getmetatable("").__metatable = false
setmetatable(globals, {
  __index = function(_, name)
    error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
  end,
})

-- Returns whether the script returned, with what, whether that is meant as RESP3, and whether it left nothing behind.
local function run(script, its_invoke, its_guard, keys, args)
  invoke, guard, is_resp3, globals.KEYS, globals.ARGV = its_invoke, its_guard, false, keys, args
  local has_returned, value = caught(pcall(script))
  local is_clean = true
  for index = 1, #views do is_clean = is_clean and next(views[index]) == nil end
  globals.KEYS, globals.ARGV = nil, nil
  return has_returned, value, is_resp3, is_clean
end

return globals._G, run
