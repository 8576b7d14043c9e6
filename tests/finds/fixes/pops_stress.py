"""Pops of all kinds whose clients close their side at any moment and read to the end. Each element must come once.
Arguments: seconds, and faults (freeze,cut,move,stop,kill,none). OLD names a program for d1, d3 and s1."""

import collections
import random
import ssl

from rig import *

SECONDS, FAULTS = float(sys.argv[1]), sys.argv[2].split(",")
if OLD := os.environ.get("OLD"):
    PROGRAMS.update({n: OLD for n in ("d1", "d2", "d3", "d4", "s1")})
net = Net(4, [["{other}"]], relayed=["ships"], delay=0.02, tls=True)
if OLD:
    for n in ("d2", "d4"):
        net.stop(n)
        PROGRAMS[n] = os.environ["NEW"]
        net.start(n)
        net.level()
TAGS = ["{a}", "{b}", "{c}"]
end = now() + SECONDS
pushed, maybe, got, errors = set(), set(), collections.defaultdict(list), collections.Counter()
ctx = ssl.create_default_context()
ctx.check_hostname = False
ctx.verify_mode = ssl.CERT_NONE


def ids(r):
    if isinstance(r, Err):
        errors[r[:50]] += 1
    elif isinstance(r, list):
        return [i for x in r for i in ids(x)]
    elif isinstance(r, str) and r.startswith("e-"):
        return [r.split("|")[0]]
    return []


def produce(p):
    i, c = 0, None
    while now() < end:
        batch = []
        for _ in range(random.choice([1, 3, 20])):
            i += 1
            batch.append(f"e-{p}-{i}")
        pad = "|" + "x" * random.choice([0, 0, 0, 0, 100, 100, 20000])
        t = random.choice(TAGS)
        maybe.update(batch)
        try:
            c = c or net.c(random.choice(net.depots), 10)
            r = (
                c("RPUSH", t + "l", *[b + pad for b in batch])
                if random.random() < 0.6
                else c("ZADD", t + "z", *[x for b in batch for x in (random.choice([i, "inf", "-inf", 0.1]), b + pad)])
            )
            if isinstance(r, int):
                pushed.update(batch)
        except OSError:
            c = None
        time.sleep(0.04)


def pop(t, is_cluster):
    u, n = t if is_cluster else random.choice(TAGS), random.choice([1, 2, 10])
    return random.choice(
        [
            ("LPOP", t + "l"),
            ("RPOP", t + "l", n),
            ("LMPOP", 2, t + "l", u + "l", "LEFT", "COUNT", n),
            ("BLPOP", t + "l", u + "l", 0.3),
            ("BRPOP", t + "l", 1),
            ("BLMPOP", 0.3, 1, t + "l", "RIGHT", "COUNT", n),
            ("ZPOPMIN", t + "z"),
            ("ZPOPMAX", t + "z", n),
            ("ZMPOP", 2, u + "z", t + "z", "MIN", "COUNT", n),
            ("BZPOPMIN", t + "z", 0.5),
            ("BZMPOP", 0.3, 2, t + "z", u + "z", "MAX", "COUNT", n),
            ("INCR", t + "n"),
            ("GET", u + "n"),
        ]
    )


def consume():
    while now() < end:
        n, t, how = random.choice(net.cells), random.choice(TAGS), random.choice(["plain", "tls", "cluster"])
        replies, cmds, wait, ending = [], [], 0, "eof"
        try:
            if how == "cluster":
                n = net.leader(t, random.choice(net.depots))
            s = socket.socket()
            s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            s.settimeout(30)
            s.connect(("127.0.0.1", net.cluster[n] if how == "cluster" else net.port[n] + 2000 * (how == "tls")))
            if how == "tls":
                s = ctx.wrap_socket(s)
            c = Conn.__new__(Conn)
            c.s, c.f = s, s.makefile("rb")
            c("AUTH", PASSWORD)
            cmds = [pop(t, how == "cluster") for _ in range(random.choice([1, 1, 3, 10]))]
            s.sendall(b"".join(map(encode, cmds)))
            if random.random() < 0.3:
                [replies.append(c.read()) for _ in cmds]
            time.sleep(wait := random.choice([0, 0, 0.002, 0.02, 0.05, 0.11, 0.2, 0.4]) * random.uniform(0.8, 1.2))
            socket.socket.shutdown(s, socket.SHUT_WR)
            time.sleep(random.choice([0, 0, 0.2]))
            while True:
                replies.append(c.read())
        except (OSError, TypeError, StopIteration, IndexError) as e:
            ending = type(e).__name__
            errors[ending] += 1
            time.sleep(0.01)
        for cmd, r in zip(cmds, replies):
            for i in ids(r):
                got[i].append((round(now() - end + SECONDS, 1), n, how, cmd[0], round(wait, 3)))


threads = [spawn(produce, p) for p in range(2)] + [spawn(consume) for _ in range(24)]
while now() < end - 4:
    time.sleep(random.uniform(1, 3))
    f, t = random.choice(FAULTS), random.choice(TAGS)
    n = random.choice([net.leader(t)] * 3 + net.cells)
    print(round(now() - end + SECONDS, 1), f, n, end="; ")
    if f == "freeze":
        net.freeze(n)
        time.sleep(random.uniform(0.3, 3))
        net.thaw(n)
    if f == "cut":
        net.cut("s1")
        time.sleep(random.uniform(1, 4))
        net.heal()
    if f in ("stop", "kill"):
        getattr(net, f)(n)
        net.start(n)
        until(lambda: net.status(n))
    if f == "move":
        h = net.homes(t)
        net.ask("d1", "MESH", "MOVE", net.locate(t)["slot"], net.leader(t), (set(net.depots) - set(h) or {"d1"}).pop())
[t.join() for t in threads]
for _ in range(14):
    time.sleep(1)
    for t in TAGS:
        for i in ids([net.ok("d1", "LPOP", t + "l", 2000), net.ok("d1", "ZPOPMIN", t + "z", 2000)]):
            got[i].append("end")
    if _ > 3 and not pushed - set(got):
        break
lost, twice = pushed - set(got), {i: v for i, v in got.items() if len(v) > 1}
print(
    "\n",
    dict(errors),
    [n for n, p in net.p.items() if p.poll() is not None],
    [l for n in net.cells for l in net.log(n).splitlines() if "panic" in l or "given up" in l][:5],
)
print(sorted(lost)[:30], list(twice.items())[:8])
verdict(
    not lost and not twice,
    f"{len(pushed)} pushed, {sum(v == ['end'] for v in got.values())} left at end, {len(lost)} lost, {len(twice)} twice",
)
