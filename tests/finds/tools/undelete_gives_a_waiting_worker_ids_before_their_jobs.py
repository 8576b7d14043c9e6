"""A queue and its jobs, under one hash tag, are flushed by mistake. The worker goes on waiting, and `undelete` brings all back.

The queue comes before most jobs, so the worker pops ids that have none. With `control` the worker starts afterwards.
"""

from cells import *

m, COUNT, missing = Net(1), 10000, []
c = m.c("depot-1")
# Keys come back in the order of their positions, so each name is as likely to come early as late.
queue = min((f"{{rq}}queue{i}" for i in range(8)), key=lambda key: m.locate(key)["position"])
for i in range(0, COUNT, 100):
    c.pipe(
        [
            q
            for j in range(i, i + 100)
            for q in (("MULTI",), ("HSET", f"{{rq}}job:{j}", "f", j), ("RPUSH", queue, j), ("EXEC",))
        ]
    )
backup = m.backup("depot-1")
c("FLUSHALL")


def work():
    worker = m.c("depot-1")
    while popped := worker("BLPOP", queue, 5):
        if not worker("EXISTS", f"{{rq}}job:{popped[1]}"):
            missing.append(popped[1])


thread = threading.Thread(target=work)
if not CONTROL:
    thread.start()
print(m.must("undelete", "--backup", backup, "--match", "{rq}*", "--port", m.port["depot-1"]))
if CONTROL:
    thread.start()
thread.join()
verdict(not missing, f"{len(missing)} of {COUNT} ids were popped while their job was missing")
