# tests-7: a test of cluster clients counted 51 keys for 50

**The test was wrong, and is replaced. Found by** one run of `.ci/run`, in `test_cluster_mode.test_commands`.

**Cause.** The test wrote at cluster ports, and some milliseconds later flushed at a ship. That is another session, whose walk can use a home that the last write has not reached: sync takes 4 to 25 ms.
The flush and that write are then concurrent, and a deletion removes only what it has seen. So the key stayed, and `DBSIZE` was right.

**Evidence.** In a loop of the test's three clients on one cluster, `SCAN` named the extra keys as the previous client's last writes, and no leader had changed.
It happened only where a client came in by other ports than the one before.

**Fix.** The ship and the cluster ports each have a cluster of their own. In each, a second client flushes the first one's keys, which the promise on pools covers. The ship now gets both protocols too.

**Wrong guess.** That a range changed its leader between two cells' replies, and was counted twice.
