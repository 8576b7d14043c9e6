"""ioredis with the switches that docs/resending.md gives for turning resends off, sends one INCR. Its reply is lost with the connection.

The counter must be 0 or 1. The client is a `Cluster`; `control` uses the plain one. Needs root, node, and ioredis in $NODE_PATH.
"""

from cells import *

own_network()
m = Mesh(1)
has_cut = threading.Event()


def relay(to):
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(a, b, doomed, is_reply):
        try:
            while x := a.recv(65536):
                if is_reply and doomed.is_set():
                    break
                if not is_reply and b"rice" in x and not has_cut.is_set():
                    has_cut.set()
                    doomed.set()
                b.sendall(x)
            a.shutdown(2)
            b.shutdown(2)
        except OSError:
            pass

    def accept():
        while True:
            a, _ = listener.accept()
            b, doomed = socket.create_connection(("127.0.0.1", to)), threading.Event()
            for arguments in (a, b, doomed, False), (b, a, doomed, True):
                threading.Thread(target=pump, args=arguments, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return listener.getsockname()[1]


options, port = json.dumps({"password": PASSWORD, "maxRetriesPerRequest": 0}), m.cluster["depot-1"]
routes = json.dumps({f"127.0.0.1:{port}": {"host": "127.0.0.1", "port": relay(port)}})
client = (
    f"new Redis({relay(m.port['depot-1'])}, '127.0.0.1', {options})"
    if CONTROL
    else f"new Redis.Cluster([{{host: '127.0.0.1', port: {m.port['depot-1']}}}], {{natMap: {routes}, maxRetriesPerRequest: 0, retryDelayOnFailover: 0, redisOptions: {options}}})"
)
time.sleep(3)
said = subprocess.run(
    [
        "node",
        "-e",
        f"""const Redis = require('ioredis'), client = {client}; client.on('error', () => {{}});
    client.once('ready', () => client.incr('rice').catch(String).then((it) => {{ console.log(it); process.exit(); }}));""",
    ],
    capture_output=True,
    text=True,
    timeout=60,
)
assert has_cut.is_set(), said.stderr
print("the call gives:", said.stdout.strip())
count = m.ask("depot-1", "GET", "rice")
verdict(count in (None, "1"), f"one INCR has left the counter at {count}")
