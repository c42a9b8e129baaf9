-- For wrk: one redemption a call, each with a new random ID, on the accounts that Flood.java opens.
local accounts, skew = 2000000, 0.99
local span = (accounts + 1) ^ (1 - skew) - 1
local threads, template = 0, nil

function setup(thread)
  threads = threads + 1
  thread:set("seed", os.time() * 100 + threads)
end

function init()
  math.randomseed(seed)
  wrk.headers["Content-Type"] = "application/json"
  wrk.headers["Idempotency-Key"] = "%08x%08x%08x%08x"
  template = wrk.format("POST", "/v1/accounts/%016x/redemptions", nil, '{"units": 1}')
end

local function word() return math.random(0, 0x7fffffff) end

function request()
  local rank = math.min(accounts, math.floor((1 + math.random() * span) ^ (1 / (1 - skew))))
  return template:format(rank - 1, word(), word(), word(), word())
end
