"""redis-py's asyncio client, on its defaults, sends INCR over TLS to a depot that is paused for 6 s. After 5 s it hangs up, and sends INCR again on a
new connection. The first must never start (P26), so the counter must be 1. With `control` the client uses the plain port. It needs openssl."""

import asyncio

import redis.asyncio
from rig import *

TLS_PORT = 7900


class TlsNet(Net):
    def cli(s, *args):
        """Gives d1 a TLS port."""
        text = open(args[1]).read()
        open(args[1], "w").write(text.replace('name="d1"\n', f'name="d1"\nclient_tls="127.0.0.1:{TLS_PORT}"\n'))
        super().cli(*args)
        key, s.cert = s.dir + "/key.pem", s.dir + "/cert.pem"
        subprocess.run(
            f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {key} -out {s.cert} -subj /CN=localhost -addext subjectAltName=IP:127.0.0.1".split(),
            check=True,
            capture_output=True,
        )
        open(s.home("d1") + "/client-tls.pem", "w").write(open(s.cert).read() + open(key).read())


net = TlsNet(3)
outcomes = []


async def main():
    for i in range(3):
        terms = dict(port=net.port["d1"]) if CONTROL else dict(port=TLS_PORT, ssl=True, ssl_ca_certs=net.cert)
        clients = [redis.asyncio.Redis(host="127.0.0.1", password=PASSWORD, **terms) for _ in range(4)]
        keys = [f"count{i}{n}" for n in range(4)]
        for client in clients:
            await client.ping()
        net.freeze("d1")
        threading.Timer(6, net.thaw, ["d1"]).start()
        replies = await asyncio.gather(
            *(client.incr(key) for client, key in zip(clients, keys)), return_exceptions=True
        )
        for client in clients:
            await client.aclose()
        await asyncio.sleep(4)
        outcomes.extend((reply, net.ok("d1", "GET", key)) for reply, key in zip(replies, keys))


asyncio.run(main())
print(outcomes)
twice = sum(count == "2" for _, count in outcomes)
verdict(not twice, f"{twice} of {len(outcomes)} increments counted twice")
