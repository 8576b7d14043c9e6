"""BullMQ's producers at a depot and at a dark ship, with a worker at the depot."""

import subprocess
import unittest
from pathlib import Path

from local_cluster import PATIENCE_SECONDS, LocalCluster, wait_until

SITES = ("depot", "ship")
JOBS = sorted(f"{site}{number}" for site in SITES for number in range(20))


class BullMq(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(LocalCluster(["depot"], {"ship": ["{east}"]}, memory="128MiB"))

    def node(self, cell: str, *arguments: str) -> list[str]:
        command = ["node", str(Path(__file__).parent / "bullmq.js"), str(self.cluster.ports[cell]), *arguments]
        return subprocess.check_output(command, text=True, timeout=PATIENCE_SECONDS).split()

    def wait_for_jobs(self, cell: str, count: int) -> None:
        with self.cluster.connect(cell) as client:
            wait_until(f"{count} jobs at {cell}", lambda: client.llen("{east}:dispatch:wait") == count)

    def run_jobs_added_apart(self, ids: str) -> list[str]:
        for site in SITES:
            self.cluster.stop(site)
        for site in SITES:
            self.cluster.start(site)
            self.wait_for_jobs(site, 0)
            self.node(site, site, ids)
            self.cluster.kill(site)
        for site in SITES:
            self.cluster.start(site)
        self.wait_for_jobs("depot", len(JOBS))
        self.cluster.wait_until_level()
        return sorted(self.node("depot"))

    def test_each_job_with_an_id_of_its_own_runs_once(self) -> None:
        self.assertEqual(self.run_jobs_added_apart("unique"), JOBS)

    @unittest.expectedFailure
    def test_each_job_that_bullmq_numbers_runs_once(self) -> None:
        """Open: see journal/bugs/found-jobs-8-bullmq-loses-a-dark-ships-jobs.md."""
        self.assertEqual(self.run_jobs_added_apart("counted"), JOBS)
