"""P142. A worker's depot is cut off while it saves a result, crashes and returns with 5 MB for links of 1 MB/s. The waiting client is closed with LOADING,
reads the result's key too early, and is never told again. With `control` there is no fault."""

import celery.exceptions
import jobs
from rig import *

net = Net(3, relayed=["depots"])
failing, healthy = [name for name in net.depots if name != net.leader("{jobs}")]
log = net.dir + "/worker"
more = {
    "WORKER_PORT": str(net.port[failing]),
    "PYTHONPATH": os.path.dirname(os.path.abspath(__file__)),
    "C_FORCE_ROOT": "1",
}
command = [sys.executable, "-m", "celery", "-A", "jobs", "worker", "-c", "1", "-l", "info", "--without-mingle"]
worker = subprocess.Popen(
    command, env=os.environ | more, stdout=open(log, "w"), stderr=subprocess.STDOUT, start_new_session=True
)
atexit.register(os.killpg, worker.pid, signal.SIGKILL)
until(lambda: "ready." in open(log).read(), 40)


def fail() -> None:
    until(lambda: "received" in open(log).read())
    time.sleep(0.5)
    net.cut(failing)
    net.c(failing).pipe([("SET", f"{{jobs}}other{i}", os.urandom(1000)) for i in range(5000)])
    for line in net.lines.values():
        line.rate = 1e6
    until(lambda: "succeeded" in open(log).read())
    net.kill(failing)
    net.heal()
    net.start(failing)


result = jobs.app_at(net.port[healthy]).send_task("nap", [3])
fault = spawn((lambda: None) if CONTROL else fail)
try:
    outcome = result.get(timeout=30)
except celery.exceptions.TimeoutError:
    outcome = "nothing for 30 s"
except Exception as error:
    outcome = f"the error '{error}'"
fault.join()
stored = net.ok(healthy, "KEYS", "*" + result.id)
verdict(not outcome.startswith("nothing"), f"get() gave {outcome}, and its depot has {stored}")
