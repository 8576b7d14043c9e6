"""Two Celery workers run at healthy depots. Another depot, which is no home of their queue, fails. Both workers exit.

A cell ends every subscriber with the error reply `this subscriber has missed notifications`, which Celery takes for fatal.

Arguments: `disk` (the default: it gets a new disk), `retire` (it is retired by force), `crash` (a plain power cut and a restart,
just after a third worker has finished a job there), `clean` (SIGTERM in place of that, which passes), `control` (no fault).
"""

from workers import *

HOW = next((a for a in sys.argv[1:] if a in ("disk", "retire", "crash", "clean")), "disk")
fleet = Fleet(5)
homes = fleet.mesh("depot-1", "LOCATE", "{jobs}")["replicas"]
failing = next(d for d in fleet.depots if d not in homes)
workers = {depot: Worker(fleet, depot) for depot in homes[:2]}
if HOW in ("crash", "clean"):
    third = Worker(fleet, failing, "local")
    app_at(fleet.ports[failing]).send_task("measure", ["x"], queue="local", ignore_result=True)
    third.await_jobs(1)
if not CONTROL:
    fleet.stop(failing, kill=HOW != "clean")
    if HOW == "retire":
        print(fleet.tool("retire", failing, "--force", at=homes[0])[1])
    else:
        if HOW == "disk":
            shutil.rmtree(f"{fleet.folder(failing)}/data")
        fleet.start(failing)
until(lambda: all(w.has_exited() for w in workers.values()), 25, must=False)
dead = [depot for depot, w in workers.items() if w.has_exited()]
for depot in dead:
    print(depot, workers[depot].last_words())
verdict(
    not dead,
    f"{len(dead)} of 2 workers at healthy depots have exited after {'no fault' if CONTROL else HOW + ' at ' + failing}",
)
