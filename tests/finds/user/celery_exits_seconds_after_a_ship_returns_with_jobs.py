"""No fault. A ship returns over 200 kbit/s with 300 jobs of 8 kB in a Celery queue, while a depot adds a job each second.

Once the depot's worker has popped one of the depot's own jobs, its next BRPOP waits for the ship's whole list and gets BEHIND, well
within the minute in which reading-ahead.md says that commands answer at once. Celery exits. With `control` the ship stays dark.
"""

import base64

from workers import *

fleet = Fleet(3, {"ship-7": ["{jobs}"]})
worker, ship, depot = Worker(fleet, "depot-1"), app_at(fleet.ports["ship-7"]), app_at(fleet.ports["depot-2"])
fleet.cut("ship-7")
time.sleep(11)
for _ in range(300):
    ship.send_task("measure", [base64.b64encode(os.urandom(6000)).decode()], ignore_result=True)
time.sleep(2)
if not CONTROL:
    fleet.lines["ship-7"].rate = 25000
    fleet.lines["ship-7"].heal()
began = time.time()
while time.time() - began < 40 and not worker.has_exited():
    depot.send_task("measure", ["x"], ignore_result=True)
    time.sleep(1)
print(worker.last_words())
verdict(
    not worker.has_exited(),
    f"the worker {'has exited' if worker.has_exited() else 'still runs'} after {time.time() - began:.0f} s",
)
