"""Five depots and four ships live through a week in three minutes, and a ledger of what was confirmed is compared with every cell.

Arguments: `disk`, `restore` or `retire` (how the dead depot is replaced), a number (the seed), `rough` (six power cuts during the return), `control` (no faults).
"""

import collections
import glob
import random
import uuid

from cells import *

HOW = next((a for a in sys.argv[1:] if a in ("disk", "restore", "retire")), "retire")
SEED = next((int(a) for a in sys.argv[1:] if a.isdigit()), 1)
SHIPS = {"ship-1": "east", "ship-2": "east", "ship-3": "west", "ship-4": "west"}
USERS = '[[user]]\nname = "app"\npassword = "old"\nrules = "~* +@read +@write +@transaction +@connection"\n'
fleet = Fleet(
    ["a", "b", "c", "a", "b"],
    {s: [f"{{{r}}}", "{stock}", f"{{{s}}}"] for s, r in SHIPS.items()},
    {"ship-1": ["ship-2"], "ship-2": ["ship-1"]},
    tail=USERS,
)
began, dice, wrong, errors = time.time(), random.Random(SEED), [], collections.Counter()
passwords, stopped, gate, lock = collections.defaultdict(lambda: "old"), set(), threading.Event(), threading.Lock()
sure, unsure = collections.Counter(), collections.Counter()  # numbers
there, gone, maybe = (collections.defaultdict(set) for _ in range(3))  # members
documents, slowest, busy, removals = {}, collections.Counter(), set(), []
gate.set()


def say(*words):
    print(f"{time.time() - began:5.0f} s", *words, flush=True)


def tool(*words, at=None):
    code, text = fleet.tool(*words, at=at or A)
    say("cellmesh", *[str(w).replace(fleet.dir, ".") for w in words], "->", code, text.replace(fleet.dir, ".")[-600:])
    return code, text


def admin(*words, at=None):
    for _ in range(30):
        reply = fleet.ask(at or A, *words)
        if not str(reply).startswith("-"):
            return reply
        say(*words, "->", reply)
        time.sleep(1)
    wrong.append(f"{words} never worked: {reply}")


class Stock:
    """A stock client with its default settings, which takes a new password when it is given one."""

    def __init__(self, cell):
        self.cell, self.password = cell, None

    def __call__(self):
        if self.password != passwords[self.cell]:
            self.password = passwords[self.cell]
            self.client = redis.Redis(
                "127.0.0.1", fleet.ports[self.cell], username="app", password=self.password, decode_responses=True
            )
        return self.client


def note(cell, error):
    errors[
        f"{'ship' if cell in SHIPS else 'depot'} {type(error).__name__} {str(error).split(' ')[0] if isinstance(error, redis.ConnectionError) else str(error)[:70]}"
    ] += 1


def once(link, *command):
    """The recipe of resending.md. Gives True (confirmed), False (not applied) or None (unknown)."""
    token, deadline, doubt = uuid.uuid4().hex, time.monotonic() + 15, False
    while True:
        start = time.time()
        try:
            reply = link().execute_command("MESH", "ONCE", token, *command)
            slowest[link.cell] = max(slowest[link.cell], time.time() - start)
            return True if link.cell in SHIPS or link().wait(1, 2000) >= 1 else None
        except redis.RedisError as error:
            note(link.cell, error)
            is_lost = isinstance(error, redis.ConnectionError | redis.TimeoutError)
            doubt = doubt or is_lost or str(error).startswith("UNCERTAIN")
            if (
                not (is_lost or str(error).startswith(("UNCERTAIN", "BEHIND", "NOTREADY", "NOREPLICA", "OVERLOAD")))
                or time.monotonic() > deadline
                or link.cell in stopped
            ):
                return None if doubt else False
        time.sleep(0.5)


def count(result, place, n):
    with lock:
        if result is not False:
            (sure if result else unsure)[place] += n


def add(result, place, member):
    if result is not False:
        (there if result else maybe)[place].add(member)


def work(cell):
    link, dice, n, crew, mine = Stock(cell), random.Random(f"{SEED}{cell}"), 100000 * (len(workers) > 9), [], []
    while "all" not in stopped and cell not in stopped:
        if cell not in SHIPS:
            gate.wait()
        busy.add(cell)
        n, r = n + 1, SHIPS.get(cell) or dice.choice(["east", "west"])
        tag, name, amount, shared = (
            f"{{{r}}}",
            f"{cell}-{n}",
            dice.randint(1, 9),
            f"{{{r}}}shipment:shared-{dice.randrange(10)}",
        )
        match dice.randrange(12):
            case 0:
                doc = {
                    "port": dice.choice(["Lamu", "Faza"]),
                    "status": "packed",
                    "kg": amount,
                    "photo": dice.randbytes(3000).hex(),
                }
                if once(link, "JSON.SET", f"{tag}shipment:{name}", "$", json.dumps(doc)):
                    documents[f"{tag}shipment:{name}"] = doc
                    mine.append(f"{tag}shipment:{name}")
            case 1 if mine:
                key = mine.pop(dice.randrange(len(mine)))
                result = once(link, "JSON.SET", key, "$.status", '"delayed"')
                if result:
                    documents[key]["status"] = "delayed"
                elif result is None:
                    del documents[key]
            case 2:
                count(once(link, "JSON.NUMINCRBY", shared, "$.kg", amount), ("kg", shared), amount)
            case 3:
                add(once(link, "JSON.ARRAPPEND", shared, "$.log", json.dumps(name)), ("log", shared), name)
            case 4:
                count(once(link, "STOCK.TAKE", "{stock}blankets", amount), ("taken", "{stock}blankets"), amount)
            case 5:
                add(result := once(link, "SADD", tag + "crew", name), ("set", tag + "crew"), name)
                crew += [(tag + "crew", name)] if result else []
            case 6 if crew and dice.random() < 0.5:
                key, member = crew.pop(dice.randrange(len(crew)))
                if (result := once(link, "SREM", key, member)) is not False:
                    there["set", key].discard(member)
                    (gone if result else maybe)["set", key].add(member)
                    removals.append((time.time(), cell, key, member))
            case 7:
                count(once(link, "ZINCRBY", tag + "needs", amount, "water"), ("score", tag + "needs"), amount)
            case 8:
                add(once(link, "EDGE.ADD", tag + "roads", "hub", name, amount), ("edges", tag + "roads"), name)
            case 9:
                add(
                    once(link, "XADD", tag + "audit", "MAXLEN", "~", 1000000, "*", "what", name),
                    ("stream", tag + "audit"),
                    name,
                )
            case 10 if cell in SHIPS:
                count(
                    once(link, "XADD", f"{{{cell}}}outbox", "*", 0, "INCRBY", 1, "{north}delivered", 2, amount),
                    ("number", "{north}delivered"),
                    amount,
                )
            case 10:
                ship = dice.choice(list(SHIPS))
                add(once(link, "RPUSH", f"{{{ship}}}orders", name), ("orders", ship), name)
            case 11:
                count(once(link, "INCRBY", "{stock}tally", amount), ("number", "{stock}tally"), amount)
        busy.discard(cell)
        time.sleep(0.04)


def forever(cell, step):
    def run():
        link = Stock(cell)
        while "readers" not in stopped:
            try:
                step(link())
            except redis.RedisError as error:
                note(cell, error)
                time.sleep(0.5)

    threading.Thread(target=run, daemon=True).start()


def read(client, key):
    match client.type(key):
        case "none":
            return None
        case "ReJSON-RL":
            return client.execute_command("JSON.GET", key)
        case "set":
            return sorted(client.smembers(key))
        case "zset":
            return client.zrange(key, 0, -1, withscores=True)
        case "graph":
            return client.execute_command("EDGE.OUT", key, "hub"), client.execute_command("EDGE.OUT", key, "Lamu")
        case "stream":
            return client.xlen(key)
        case "string":
            return client.get(key)
        case "list":
            return client.lrange(key, 0, -1)
        case _:
            return client.execute_command("STOCK.GET", key)[0]


screens, audited, carried = {}, collections.defaultdict(list), collections.defaultdict(list)


def screen(cell, pattern):
    state = screens[cell, pattern] = {"cursor": "0", "shown": {}}

    def step(client):  # The recipe of changes.md.
        page = json.loads(client.execute_command("MESH", "CHANGES", state["cursor"], "MATCH", pattern, "BLOCK", 2000))
        keys = page["keys"] + (list(state["shown"]) if page["rescan"] or page["restarted"] else [])
        values = {key: read(client, key) for key in keys}
        state.update(shown=state["shown"] | values, cursor=page["cursor"])
        time.sleep(0.7)

    forever(cell, step)


def outbox(ship):
    def step(depot):  # The recipe of modelling.md.
        for since in ("0", ">"):
            for stream, entries in depot.xreadgroup(
                "core", "worker", {f"{{{ship}}}outbox": since}, count=10, block=2000
            ):
                for entry, words in entries:
                    depot.execute_command("MESH", "ONCE", stream + entry, *words.values())
                    depot.wait(1, 2000)
                    depot.pipeline().xack(stream, "core", entry).xdel(stream, entry).execute()

    forever(B, step)


def accounts(key):
    def step(depot):
        for since in ("0", ">"):
            for _, entries in depot.xreadgroup("accounts", "clerk", {key: since}, count=50, block=2000):
                for entry, words in entries:
                    audited[key].append(words["what"])
                    depot.xack(key, "accounts", entry)

    forever(B, step)


def dispatch(ship):
    def step(client):
        for order in client.lrange(f"{{{ship}}}doing", 0, -1) or filter(
            None, [client.blmove(f"{{{ship}}}orders", f"{{{ship}}}doing", 2, "LEFT", "RIGHT")]
        ):
            client.lrem(f"{{{ship}}}doing", 1, order)
            carried[ship].append(order)

    forever(ship, step)


def homes(key):
    return [c for c in fleet.mesh(A, "LOCATE", key)["replicas"] if c.startswith("depot")]


def backups():
    for depot in fleet.depots:
        if depot in fleet.processes:
            code, text = fleet.tool(
                "backup", "--dir", fleet.folder(depot), "--to", f"{fleet.dir}/backups/{depot}", "--keep", 7
            )
            if code:
                wrong.append(f"backup of {depot}: {text}")


def hire(cell):
    stopped.discard(cell)
    workers.append(threading.Thread(target=work, args=(cell,), daemon=True))
    workers[-1].start()


A = "depot-1"
DEAD = dice.choice(homes("{east}"))
A, B = dice.sample([d for d in fleet.depots if d != DEAD], 2)
admin(
    *"FT.CREATE shipments ON JSON PREFIX 2 {east}shipment: {west}shipment: SCHEMA $.port AS port TAG $.status AS status TAG $.kg AS kg NUMERIC".split()
)
admin("STOCK.ADD", "{stock}blankets", 100000)
admin("MESH", "PRIORITY", "{stock}", 10)
for ship in SHIPS:
    admin("STOCK.GIVE", "{stock}blankets", ship, 600)
    admin("XGROUP", "CREATE", f"{{{ship}}}outbox", "core", 0, "MKSTREAM")
for tag in "{east}", "{west}":
    admin("XGROUP", "CREATE", tag + "audit", "accounts", 0, "MKSTREAM")
    admin("EDGE.ADD", tag + "roads", "Lamu", "Garissa", 6)
    for i in range(10):
        admin("JSON.SET", f"{tag}shipment:shared-{i}", "$", '{"port":"Lamu","status":"shared","kg":0,"log":[]}')
    for i in range(30):
        documents[f"{tag}shipment:old-{i}"] = {"port": "Faza", "status": "done", "kg": i}
        admin("JSON.SET", f"{tag}shipment:old-{i}", "$", json.dumps(documents[f"{tag}shipment:old-{i}"]))
admin("JSON.SET", "{east}shipment:cancelled", "$", '{"port":"Lamu","status":"packed","kg":1}')
time.sleep(3)
workers = []
for cell in list(fleet.ports):
    hire(cell)
for ship in SHIPS:
    outbox(ship), dispatch(ship)
accounts("{east}audit"), accounts("{west}audit")
(
    screen(A, "{east}*"),
    screen(B, "*"),
    screen("ship-1", "{east}*"),
    screen("ship-3", "{east}*"),
    screen("ship-2", "{west}*"),
)
time.sleep(8)
backups()

if not CONTROL:
    say("ship-1 and ship-2 go dark;", DEAD, "will die")
    fleet.lines["ship-1"].cut(), fleet.lines["ship-2"].cut()
    dark_since = time.time() - 0.5
    time.sleep(5)
    dark = set(documents)
    (
        admin("MESH", "FINAL", "EDGE.DEL", "{east}roads", "Lamu", "Garissa"),
        admin("MESH", "FINAL", "DEL", "{east}shipment:cancelled"),
    )
    (
        admin("EDGE.ADD", "{east}roads", "Lamu", "Garissa", 7, at="ship-1"),
        admin("JSON.SET", "{east}shipment:cancelled", "$.status", '"late"', at="ship-2"),
    )
    slot = fleet.mesh(A, "LOCATE", "{east}")["slot"]
    tool("split", slot)
    time.sleep(4)
    say(DEAD, "dies")
    stopped.add(DEAD), fleet.stop(DEAD, kill=True), shutil.rmtree(fleet.folder(DEAD) + "/data")
    time.sleep(8)
    NEW = DEAD
    if HOW == "retire":
        tool("retire", DEAD, "--force")
        fleet.describe(NEW := "depot-6", "core", 'zone = "c"\n'), fleet.depots.append(NEW), fleet.provision()
    elif HOW == "restore":
        os.mkdir(fleet.folder(DEAD) + "/data")
        tool("restore", "--dir", fleet.folder(DEAD), "--from", f"{fleet.dir}/backups/{DEAD}")
    else:
        os.mkdir(fleet.folder(DEAD) + "/data")
    fleet.start(NEW), fleet.settle(NEW), say(NEW, "has caught up")
    admin("MESH", "ACCEPTLOSS", DEAD), say("reclaimed", admin("STOCK.RECLAIM", "{stock}blankets", DEAD))
    hire(NEW)
    fleet.stop("ship-2", kill=True), fleet.start("ship-2")
    for key in "{east}crew", "{stock}", "{ship-1}":
        old = homes(key)
        tool(
            "move",
            fleet.mesh(A, "LOCATE", key)["slot"],
            dice.choice(old),
            dice.choice(
                [d for d in fleet.depots if d in fleet.processes and d not in old and d != "depot-6"] or ["depot-6"]
            ),
            "--wait",
        )
    admin("ACL", "SETUSER", "app", ">new")
    time.sleep(4)
    for cell in fleet.ports:
        passwords[cell] = "old" if cell in ("ship-1", "ship-2") else "new"
    say("the nightly backup, and then the clerk's mistake")
    gate.clear(), until(lambda: not busy - set(SHIPS)), time.sleep(2)
    backups()
    doomed = (
        [f"{{east}}shipment:old-{i}" for i in range(30)]
        + [f"{{east}}shipment:shared-{i}" for i in range(10)]
        + ["{east}needs", "{east}crew", "{east}roads"]
    )
    say("deleted", admin("DEL", *doomed))
    time.sleep(2)
    folders = [p for p in sorted(glob.glob(f"{fleet.dir}/backups/depot-*")) if os.path.basename(p) in fleet.processes]
    tool("undelete", "--backup", *folders, "--match", "{east}*")
    tool("undelete", "--backup", *folders, "--match", "{east}*", "--force")
    gate.set()
    fresh = [k for k in set(documents) - dark if "ship-1" in k]
    if early := [
        k
        for k in fresh
        if fleet.ask("ship-1", "MESH", "SENT", k) != [0]
        or fleet.ask("ship-2", "MESH", "SENT", k) == [1]
        and fleet.ask("ship-2", "EXISTS", k)
    ]:
        wrong.append(f"ticks in the dark: {early[:3]}")
    say("ship-1 returns at 400 kbit/s; unsent:", fleet.mesh("ship-1", "STATUS")["backlog_bytes"])
    for ship in "ship-1", "ship-2":
        fleet.lines[ship].rate = 50000
    fleet.lines["ship-1"].heal()
    for _ in range(3):
        (
            time.sleep(dice.uniform(4, 8)),
            fleet.lines["ship-1"].cut(),
            time.sleep(dice.uniform(0, 2)),
            fleet.lines["ship-1"].heal(),
        )
    for _ in range(6 if "rough" in sys.argv[1:] else 0):
        victim = dice.choice(list(fleet.processes))
        (
            say("power cut at", victim),
            fleet.stop(victim, kill=True),
            time.sleep(dice.uniform(0, 3)),
            fleet.start(victim),
            time.sleep(dice.uniform(2, 5)),
        )
    fleet.lines["ship-2"].heal()
    version = fleet.mesh(A, "STATUS")["users_version"]
    until(lambda: all(fleet.mesh(s, "STATUS")["users_version"] >= version for s in SHIPS))
    passwords["ship-1"] = passwords["ship-2"] = "new"
    time.sleep(3), admin("ACL", "SETUSER", "app", "<old"), time.sleep(5)
else:
    time.sleep(20)

stopped.add("all")
[w.join() for w in workers]
say("writes have stopped")
for when, cell, key, member in removals if not CONTROL else []:
    if (
        cell in ("ship-1", "ship-2") and when > dark_since
    ):  # operations.md: what a dark cell has removed comes back with `undelete --force`.
        maybe["set", key].add(member)
if not until(
    lambda: (
        all(fleet.mesh(c, "STATUS")["level"] for c in fleet.processes)
        and all(fleet.ask(A, "XLEN", f"{{{s}}}outbox") == 0 for s in SHIPS)
    ),
    100,
    False,
):
    wrong.append("not level after 100 s")
say("level")
for line in fleet.lines.values():
    line.rate = None
time.sleep(10)
stopped.add("readers")

for cell in fleet.processes:
    ask, client = lambda *w: fleet.ask(cell, *w), Stock(cell)()
    for place in set(sure) | set(unsure):
        kind, key = place
        value = {
            "kg": lambda: json.loads(ask("JSON.GET", key, "$.kg"))[0],
            "taken": lambda: 100000 - ask("STOCK.GET", key)[0],
            "score": lambda: float(ask("ZSCORE", key, "water")),
            "number": lambda: int(ask("GET", key)),
        }[kind]()
        if not sure[place] <= value <= sure[place] + unsure[place]:
            wrong.append(f"{cell} {place}: {value}, not {sure[place]} (+{unsure[place]})")
    for place in there:
        kind, key = place
        values = {
            "log": lambda: json.loads(ask("JSON.GET", key, "$.log"))[0],
            "set": lambda: ask("SMEMBERS", key),
            "orders": lambda: carried[key],
            "edges": lambda: [
                e[0] if isinstance(e, list) else e
                for e in ask("EDGE.OUT", key, "hub")[:: 1 if isinstance(ask("EDGE.OUT", key, "hub")[0], list) else 2]
            ],
            "stream": lambda: [e[1][1] for e in ask("XRANGE", key, "-", "+")],
        }[kind]()
        lost, extra = there[place] - set(values), set(values) - there[place] - maybe[place]
        if lost or extra or len(values) != len(set(values)):
            wrong.append(
                f"{cell} {place}: lost {sorted(lost)[:5]} ({len(lost)}), extra {sorted(extra)[:5]} ({len(extra)}), twice {[v for v, n in collections.Counter(values).items() if n > 1][:5]}"
            )
    found = {k: json.loads(v) if v else None for k in documents for v in [client.execute_command("JSON.GET", k)]}
    if differ := [k for k in documents if found[k] != documents[k]]:
        wrong.append(f"{cell}: {len(differ)} documents differ, as {differ[0]}")
    hits = set(ask("FT.SEARCH", "shipments", "@status:{delayed}", "NOCONTENT", "LIMIT", 0, 10000)[1:])
    if hits & set(documents) != {k for k, d in documents.items() if d["status"] == "delayed"}:
        wrong.append(f"{cell}: the index differs")
    if not CONTROL and (ask("EDGE.GET", "{east}roads", "Lamu", "Garissa") or ask("EXISTS", "{east}shipment:cancelled")):
        wrong.append(
            f"{cell}: a final removal is undone: {ask('EDGE.GET', '{east}roads', 'Lamu', 'Garissa')} {ask('JSON.GET', '{east}shipment:cancelled')}"
        )
    if cell in SHIPS and (page := fleet.mesh(cell, "UNSENT", 0))["keys"]:
        wrong.append(f"{cell}: still unsent {page['keys'][:3]}")
for key, seen in audited.items():
    if lost := there["stream", key] - set(seen):
        wrong.append(f"the group of {key} never got {len(lost)}")
for (cell, pattern), state in screens.items():
    client = Stock(cell)()
    if differ := [
        k for k in set(client.keys(pattern)) | set(state["shown"]) if state["shown"].get(k) != read(client, k)
    ]:
        wrong.append(f"the screen of {pattern} at {cell} differs in {len(differ)}: {differ[:3]}")
tool("verify", f"{fleet.dir}/cluster.toml")
say("stock", fleet.ask(A, "STOCK.SHARES", "{stock}blankets"), "conflicts", fleet.ask(A, "MESH", "CONFLICTS"))
say("errors", json.dumps(errors, indent=1), "slowest", {c: round(s, 1) for c, s in slowest.items()})
say("unknown outcomes:", sum(map(len, maybe.values())), "members and", sum(unsure.values()), "in sums")
if os.environ.get("KEEP_LOGS"):
    (
        os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True),
        [shutil.copy(p, os.environ["KEEP_LOGS"]) for p in glob.glob(f"{fleet.dir}/*.log")],
    )
print(*wrong[:40], sep="\n")
verdict(
    not wrong,
    f"{len(wrong)} differences from a ledger of {len(documents)} documents, {sum(map(len, there.values()))} members and {len(sure)} sums",
)
