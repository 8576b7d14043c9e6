"""Celery as libraries.md sets it up."""

import os
import time

import celery


def nap(seconds: float) -> str:
    time.sleep(seconds)
    return "done"


def app_at(port: int | str) -> celery.Celery:
    url, options = f"redis://:only-for-this-trial@127.0.0.1:{port}/0", {"global_keyprefix": "{jobs}"}
    app = celery.Celery("jobs", broker=url, backend=url)
    app.conf.update(broker_transport_options=options, result_backend_transport_options=options)
    app.task(name="nap")(nap)
    return app


app = app_at(os.environ.get("WORKER_PORT", 1))
