"""P26, P23. A depot is paused for 7 s. Only then does redis-py, on its defaults, send it a pipeline of 6,000 increments. It hangs up after 5 s, and sends it again.
No write had started, so each must count once. With `control` the pipeline has 600, which fit the cell's socket buffer."""

import redis
from rig import *

COUNT = int(os.environ.get("COUNT", 600 if CONTROL else 6000))
net = Net(3)
twice = 0
for round, is_transaction in enumerate([False, True] * 2):
    client, keys = (
        redis.Redis("127.0.0.1", net.port["d1"], password=PASSWORD),
        [f"{{t}}count{round}.{i}" for i in range(COUNT)],
    )
    client.ping()
    pipeline = client.pipeline(is_transaction)
    [pipeline.incr(k) for k in keys]
    net.freeze("d1")
    time.sleep(0.3)
    threading.Timer(7, net.thaw, ["d1"]).start()
    t = now()
    try:
        reply = set(pipeline.execute())
    except redis.RedisError as error:
        reply = repr(error)
    took = now() - t
    time.sleep(max(1, 8 - took))
    values = net.ok("d1", "MGET", *keys)
    twice += values.count("2")
    print(
        f"round {round}: {'a transaction' if is_transaction else 'a pipeline'} of {COUNT} gave {reply} after {took:.1f} s. {values.count('1')} counted once, and {values.count('2')} twice.",
        flush=True,
    )
    time.sleep(3)
verdict(not twice, f"{twice} increments ran after their client had hung up, and so counted twice")
