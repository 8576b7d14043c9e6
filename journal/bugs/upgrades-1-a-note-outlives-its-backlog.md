# upgrades-1: a note of an overdue backlog outlives the backlog

**Found by** the drill on a fleet of two releases, in 3 of 12 runs on two busy processors.

**How it showed.** A depot was restarted twice within 4 s, once to upgrade and once to go back. It then answered default reads with `BEHIND` for 3 s.

**Cause.** Just after the first restart, a few writes were overdue for a moment, and the depot noted that on disk. It dropped no note in its first 4 s, a rule meant for a note of the run before.
After the second restart it waited to hear of a backlog that had long arrived.

**Fix.** Only a note of the run before stays for 4 s. Any other goes with its backlog.

**Test.** `upgrades::the_drill_passes_on_a_fleet_of_two_releases`. Under the same load it passed 15 of 15 runs.
