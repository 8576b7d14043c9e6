"""No fault. A ship that does not hold the tag saves a job, gets OK, and then adds its id. A depot's worker is given the id, and finds no job (P167).
The id goes in by XADD, or with `nx` by ZADD NX. In the control the producer is at a depot that does not hold the tag. `far` puts 20 ms between depots."""

import sys

from rig import CONTROL, Net, spawn, time, verdict

net = Net(4, [["{other}"]], relayed=["depots"] * ("far" in sys.argv), delay=0.01)
time.sleep(4)
stranger = next(depot for depot in net.depots if depot not in net.homes("{t0}q"))
tags = [tag for tag in (f"{{t{i}}}" for i in range(8)) if stranger not in net.homes(tag + "q")]
jobs: list[object] = []


def work(tag: str) -> None:
    producer, worker, queue = net.c(stranger if CONTROL else "s1"), net.c(net.leader(tag + "q")), tag + "q"
    if "nx" not in sys.argv:
        worker("XGROUP", "CREATE", queue, "g", 0, "MKSTREAM")
    for number in range(40):
        job = f"{tag}job:{number}"
        assert producer("SET", job, "to do") == "OK"
        if "nx" in sys.argv:
            producer("ZADD", queue, "NX", 1, job)
            given = worker("BZPOPMIN", queue, 5)[1]
        else:
            producer("XADD", queue, "*", "job", job)
            given = worker("XREADGROUP", "GROUP", "g", "w", "BLOCK", 5000, "STREAMS", queue, ">")[0][1][0][1][1]
        jobs.append(worker("GET", given))
        time.sleep(0.1)


for thread in [spawn(work, tag) for tag in tags]:
    thread.join()
verdict(None not in jobs, f"{jobs.count(None)} of {len(jobs)} ids came without their jobs")
