"""A producer of RQ's jobs, or their worker."""

import importlib
import os
from typing import Any

import redis
from producing import is_dark, is_producer, new_jobs, report, url


def main() -> None:
    os.environ["RQ_KEY_PREFIX"] = "{east}"
    rq: Any = importlib.import_module("rq")
    client = redis.Redis.from_url(url())
    if not is_producer():
        # With two queues, a popped id is in no list until its job has been read.
        rq.SimpleWorker(["urgent", "default"], connection=client).work(logging_level="ERROR")
        return
    queue, last = rq.Queue(connection=client), None
    for name, papers in new_jobs():
        # Slow workers must not be left with more than they can end in time.
        if is_dark() or last is None or last.is_finished:
            last = queue.enqueue(report, name, papers)
            report(name)


if __name__ == "__main__":
    main()
