"""Many connections overload the cells with pipelines, half of them over TLS, and some on cluster ports. Each write has a key of its own.
A refused write must be absent and an answered one there (P10, P64, P123), a transaction whole (P12), a tripped watch heeded (P84), and no job lost or given twice (P153)."""

import ssl

from base import *

provision = Net.cli


def with_tls(net, *a):
    if a[0] == "provision":
        t = open(a[1]).read()
        for p in net.port.values():
            t = t.replace(f'\nclient="127.0.0.1:{p}"', f'\nclient="127.0.0.1:{p}"\nclient_tls="127.0.0.1:{p + 2000}"')
        open(a[1], "w").write(t)
    r = provision(net, *a)
    pem = net.dir + "/tls.pem"
    if a[0] == "provision":
        subprocess.run(
            f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout {pem}.k -out {pem}; cat {pem}.k >>{pem}",
            shell=True,
            capture_output=True,
        )
        [shutil.copy(pem, net.home(n) + "/client-tls.pem") for n in net.cells]
    return r


Net.cli = with_tls
TAGS = ["{a}", "{b}"]
net = cluster([["{a}"]])
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
tls.check_hostname = False
tls.verify_mode = ssl.CERT_NONE


def secure(port):
    c = Conn.__new__(Conn)
    c.s = tls.wrap_socket(socket.create_connection(("127.0.0.1", port + 2000), 30))
    c.f = c.s.makefile("rb")
    c("AUTH", PASSWORD)
    return c


writes, pushed, given, wrong, lost = [], {}, collections.Counter(), [], []
SLOW = f"for i=1,{ARG.get('spin', 400000)} do end return redis.call('INCR',KEYS[1])"


def load(s):
    if not s.c and s.cell and int(s.name) % 2:
        try:
            s.c = secure(net.port[s.cell])
        except OSError:
            return time.sleep(0.2)
    s.r.random() < 0.2 and s.send(("CLIENT", "SETINFO", "LIB-NAME", s.r.choice(["redis-py", "ioredis", "x"])))
    s.send(("DISCARD",), ("UNWATCH",))
    t = s.tag = getattr(s, "tag", s.r.choice(TAGS))
    units = []
    for _ in range(s.r.choice([3, 30, 80])):
        k, o, f = (
            f"{t}k{next(serial)}",
            f"{s.r.choice(TAGS) if s.cell else t}k{next(serial)}",
            s.r.choice(["incr", "token", "slow", "slow", "multi", "multitoken", "watch", "mset", "push", "pop", "big"]),
        )
        p = k + "b"
        if f == "pop" and s.cell == "s1" and t == "{a}":
            continue
        units.append(
            (
                f,
                k,
                dict(multi=[k, p], multitoken=[k, p], mset=[k, o]).get(f, [k]),
                dict(
                    incr=[("INCR", k)],
                    token=[("MESH", "ONCE", k, "INCR", k)],
                    slow=[("EVAL", SLOW, 1, k)],
                    multi=[("MULTI",), ("INCR", k), ("INCR", p), ("EXEC",)],
                    multitoken=[("MULTI",), ("INCR", k), ("INCR", p), ("MESH", "ONCE", k, "EXEC")],
                    watch=[("WATCH", p), ("INCR", p), ("MULTI",), ("INCR", k), ("EXEC",)],
                    mset=[("MSET", k, 1, o, 1)],
                    push=[("RPUSH", t + "q", k)],
                    pop=[s.r.choice([("LPOP", t + "q"), ("BLPOP", t + "q", 0.01)])],
                    big=[("ECHO", k * 3000)],
                )[f],
            )
        )
    rs = iter(s.send(*[c for u in units for c in u[3]]))
    for f, k, keys, cmds in units:
        r = [next(rs) for _ in cmds]
        e = r[-1]
        note = (f, s.at, s.cell, round(s.t0, 2), [str(x)[:50] for x in r])
        if f == "big":
            isinstance(e, Err) or e == k * 3000 or wrong.append(("echo", note))
        elif f == "push":
            pushed[k] = (e, note)
        elif f == "pop":
            lost.append(note) if unsure(e) else isinstance(e, Err) or not e or given.update(
                [e if isinstance(e, str) else e[1]]
            )
        else:
            writes.append((keys, "?" if unsure(e) else None if isinstance(e, Err) or e is None else "1", note))
            f == "watch" and isinstance(e, list) and (r[0] != "OK" or r[1] == 1) and wrong.append(("watch", note))


places = (ARG.get("at", "d1,d4,s1").split(",") + [None]) * int(ARG.get("each", 14))
[
    t.join()
    for t in [spawn(Client(net, x, str(i // 4 + i % 4 * 100)).run, load, 0.01) for i, x in enumerate(places)]
    + trouble(net, TAGS)
]
dead = calm(net)
time.sleep(4)
c = net.c("d2")
for i in range(0, len(writes), 500):
    for (keys, want, note), got in zip(part := writes[i : i + 500], c.pipe([("MGET", *w[0]) for w in part])):
        if (
            set(got) != {want}
            if want != "?"
            else not set(got) <= {None, "1"} or len(set(got)) > 1 and note[0] != "mset"
        ):
            wrong.append(("write", got, note))
given.update(k for t in TAGS for k in c("LRANGE", t + "q", 0, -1))
wrong += [
    ("job", given[k], note)
    for k, (e, note) in pushed.items()
    if given[k] > 1 or not unsure(e) and given[k] != isinstance(e, int)
]
for kind, all in itertools.groupby(sorted(wrong, key=lambda w: (w[0], w[-1][0])), lambda w: (w[0], w[-1][0])):
    all = list(all)
    print(kind, len(all), all[:3])
print(len(lost), "lost pops", [x for x in lost if "CLOSED" in x[-1]][:3])
verdict(not wrong and not dead, f"{len(writes)} writes, {len(pushed)} jobs")
