"""Celery as libraries.md sets it up, with the prefix `{jobs}`."""

import celery
from cells import *


def measure(text):
    return len(text)


def app_at(port):
    url, options = f"redis://:secret@127.0.0.1:{port}/0", {"global_keyprefix": "{jobs}"}
    app = celery.Celery("workers", broker=url, backend=url)
    app.conf.update(broker_transport_options=options, result_backend_transport_options=options)
    app.task(name="measure")(measure)
    return app


app = app_at(os.environ.get("WORKER_PORT", 1))


class Worker:
    def __init__(self, fleet, cell, queue="celery"):
        self.log = f"{fleet.dir}/{cell}.worker"
        more = {
            "WORKER_PORT": str(fleet.ports[cell]),
            "PYTHONPATH": os.path.dirname(os.path.abspath(__file__)),
            "C_FORCE_ROOT": "1",
            "PYTHONDONTWRITEBYTECODE": "1",
        }
        command = [
            sys.executable,
            "-m",
            "celery",
            "-A",
            "workers",
            "worker",
            "-c",
            "1",
            "-n",
            cell,
            "-Q",
            queue,
            "-l",
            "info",
        ]
        self.process = subprocess.Popen(
            command, env=os.environ | more, stdout=open(self.log, "w"), stderr=subprocess.STDOUT, start_new_session=True
        )
        atexit.register(lambda: self.has_exited() or os.killpg(self.process.pid, signal.SIGKILL))
        until(lambda: "ready." in open(self.log).read(), 40)

    def has_exited(self):
        return self.process.poll() is not None

    def last_words(self):
        return " ".join(line.strip() for line in open(self.log) if "CRITICAL" in line or line.startswith("redis.exc"))

    def await_jobs(self, count):
        until(lambda: open(self.log).read().count("succeeded") >= count, 30)
