"""A producer of Celery's chords, or their worker."""

import importlib
import sys
import warnings
from typing import Any

from producing import is_dark, is_producer, new_jobs, report, url

PARTS = range(3)
TAG = {"global_keyprefix": "{east}"}


def weigh(name: str, number: int, _papers: str) -> int:
    report(f"{name}.{number}")
    return number


def add_up(weights: list[int], name: str) -> int:
    assert weights == list(PARTS), weights
    report(name)
    return sum(weights)


def main() -> None:
    celery: Any = importlib.import_module("celery")
    app = celery.Celery(broker=url(), backend=url())
    app.conf.update(broker_transport_options=TAG, result_backend_transport_options=TAG)
    part, callback = app.task(weigh), app.task(add_up)
    if not is_producer():
        warnings.filterwarnings("ignore", "You're running the worker with superuser")
        app.worker_main(["--quiet", "worker", "--pool=solo", "--loglevel=WARNING", f"--hostname={sys.argv[1]}"])
        return
    for name, papers in new_jobs():
        result = celery.chord([part.s(name, number, papers) for number in PARTS])(callback.s(name))
        # No worker is in reach of a dark ship.
        assert is_dark() or result.get() == sum(PARTS)
        for ending in ["", *(f".{number}" for number in PARTS)]:
            report(name + ending)


if __name__ == "__main__":
    main()
