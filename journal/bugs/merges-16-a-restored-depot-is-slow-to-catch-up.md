# merges-16: with no processor time to spare, a restored depot is not `caught_up` after 60 s

**This is open,** since it was neither reproduced nor traced. It costs time, and no data or wrong answer.

**How it showed.** It was a documented failure of 0.3.0, in three runs of the fault suite on one overloaded machine.

**What was tried.** Three depots, a ship, four writers and three busy loops shared two processors of a machine that was itself overloaded, and one depot was restored 20 MB behind.
It was `caught_up` after 25 to 40 s in four runs. 0.3.0 took 15 to 50 s in four. So the runs show neither the bug nor a gain.

**Likely causes.** [merges-2](merges-2-a-late-worker-makes-reads-strict.md) and [merges-3](merges-3-backlogs-wait-for-a-lagging-home.md), which are fixed, would both show like this. Merging also runs at
a lower priority than clients, so on such a machine it is slow by design.

**Test.** `disks::a_restored_depot_catches_up_while_clients_write_as_fast_as_they_can`, which may fail for this reason. Its first load is sent once. If an overloaded machine
refuses that by [guards-15](guards-15-a-held-write-is-too-far-behind.md), the test goes on with what was taken. Any other error fails it.
