"""P18, P129, P38, with no fault. One client sends a depot up to nine MSETs and a DEL of 20,000 keys with one tag, which that depot does not hold.
Other clients of the depot read one forwarded key, take a lock and write a held key. None of them may be refused, or wait over 2 s.
With `control` the same commands go to a depot that holds the tag. KEYS sets their number, and TAG= spreads them over the ring."""

from rig import *

KEYS, TAG = int(os.environ.get("KEYS", 20000)), os.environ.get("TAG", "{t}")
net = Net(4)
homes = net.homes(TAG or "x")
cell = homes[0] if CONTROL else next(d for d in net.depots if d not in homes)
keys = [f"{TAG}{i}" for i in range(KEYS)]
find = lambda test: next(k for k in (f"{{other{i}}}" for i in range(999)) if test(k))
held, far, led = (
    find(lambda k: cell in net.homes(k)),
    find(lambda k: cell not in net.homes(k)),
    find(lambda k: cell in net.homes(k) and net.leader(k) != cell),
)
others, is_done = (
    {
        "forwarded GET": ("GET", far + "x"),
        "SET NX of a held key": ("SET", led + "lock", 1, "NX", "PX", 50),
        "SET of a held key": ("SET", held + "y", 1),
        "cluster port's SET": ("SET", find(lambda k: net.leader(k) == cell) + "z", 1),
    },
    False,
)


def watch(name, command):
    c, last = Conn((net.cluster if "port" in name else net.port)[cell], 300), now()
    while not is_done:
        r = c(*command)
        gaps[name] = max(gaps[name], now() - last)
        if isinstance(r, Err):
            errors[name].append(r.split()[0])
        else:
            last = now()
        time.sleep(0.05)


gaps, errors = dict.fromkeys(others, 0), {name: [] for name in others}
watchers = [spawn(watch, *x) for x in others.items()]
c = net.c(cell, 300)
time.sleep(2)
for command in [["MSET"] + [x for k in keys for x in (k, n)] for n in (1, 2, 3)] * 3 + [["DEL"] + keys]:
    t = now()
    r = c(*command)
    took = now() - t
    until(lambda: not isinstance(net.ask(cell, "GET", far + "x"), Err), 90, "forwarding")
    print(f"{command[0]} of {KEYS} keys: {r} after {took:.2f} s. Forwarding works after {now() - t:.1f} s.", flush=True)
    time.sleep(0.3)
    if now() - t > 20:
        break
is_done = True
[w.join() for w in watchers]
for name in others:
    print(f"{name}: {gaps[name]:.1f} s without a good reply, {len(errors[name])} errors {set(errors[name]) or ''}")
verdict(
    max(gaps.values()) < 2 and not any(errors.values()),
    f"other clients had no good reply for up to {max(gaps.values()):.1f} s, and {sum(map(len, errors.values()))} errors",
)
