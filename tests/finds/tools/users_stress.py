"""Changes of users that race at all cells. None that got OK may be lost, and an administrator must stay."""

from cells import *

MIXED = "mixed" in sys.argv
m = Net(4, [["{a}"], ["{a}"]], [(1, 2)], direct=True, memory="128MiB", program=OLD if MIXED else NEW)
wrong, count = [], 0
if MIXED:
    [(m.restart(n, NEW), m.level()) for n in ("depot-1", "depot-3", "ship-1")]


def race(jobs):
    out = {}
    ts = [threading.Thread(target=lambda i=i, c=c, q=q: out.update({i: c(*q)})) for i, (c, q) in enumerate(jobs)]
    [t.start() for t in ts]
    [t.join() for t in ts]
    return [out[i] for i in range(len(jobs))]


def everywhere(what, f):
    for n in m.p:
        try:
            until(lambda: f(n), 15)
        except TimeoutError:
            wrong.append((what, n))
            print("WRONG", what, n)


signs_in = lambda n, u, p: R(m.port[n])("AUTH", u, p) == "OK"
names, end = list(m.p), time.time() + 50
while time.time() < end:
    count += 1
    u = f"u{count}"
    got = race([(m.c(n), ("ACL", "SETUSER", u, "on", ">same", f"~{n}*", "+get")) for n in names])
    if set(got) != {"OK"}:
        print(got)
    everywhere(
        "rules", lambda n: all(f"~{o}*" in str(m.c(n)("ACL", "GETUSER", u)) for o, x in zip(names, got) if x == "OK")
    )
    got = race(
        [
            (m.c(names[count % 6]), ("ACL", "SETUSER", u, "<same")),
            (m.c(names[(count + 1) % 6]), ("ACL", "SETUSER", u, ">next")),
        ]
    )
    if got == ["OK", "OK"]:
        everywhere("password", lambda n: signs_in(n, u, "next") and not signs_in(n, u, "same"))
    else:
        print(got)
    c = m.c("depot-1")
    admins = [f"a{count}.{i}" for i in range(3)]
    for a in admins:
        c("ACL", "SETUSER", a, "on", ">p", "~*", "&*", "+@all")
    everywhere("admins", lambda n: signs_in(n, admins[-1], "p"))
    cs = [R(m.port[names[(count + 2 * i) % 6]], "p", a) for i, a in enumerate(admins)]
    assert cs[0]("ACL", "SETUSER", "default", "-acl") == "OK"
    time.sleep(0.3 * (count % 2))
    got = race([(c, ("ACL", "SETUSER", a, word)) for c, a, word in zip(cs, admins, ("off", "-@admin", "resetpass"))])
    left = [c for c, x in zip(cs, got) if x != "OK"]
    if not left:
        wrong.append(got)
        break
    assert left[0]("ACL", "SETUSER", "default", "+@all") == "OK"
    everywhere("default", lambda n: not isinstance(m.c(n)("ACL", "USERS"), Err))
    m.ok("depot-1", "ACL", "DELUSER", *admins)
verdict(not wrong, f"{count} rounds, wrong: {wrong}")
