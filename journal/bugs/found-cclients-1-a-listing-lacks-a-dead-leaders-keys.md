# cclients-1: a cluster client's listing lacked a dead depot's keys

**Fixed but for a change of leaders in mid-command. Found by** a model tester, in 9 runs of 9. 0.6.0 has it too.

**How it showed.** Just after one of four depots was killed, redis-py's `SCAN`, `KEYS`, `DBSIZE` and `FLUSHALL` covered 441 to 552 of 600 keys, with a fresh list and no error.

**Cause.** For a moment the list still names the dead depot, and the others reply for their old shares. redis-py keeps those replies, and asks only the cells of its next list that have not replied.
In Redis Cluster that is a replica with a new address. Here the slots go to cells that have replied.

**Fix.** Before those commands, and a scan's first page, a cell asks every other leader that it names (`leaders/roll.rs`). It waits until all have answered or it names others, or gives `BEHIND`.
Looking at its links would not do, since it may have none to that leader, or one that has yet to fail. It needs the upgrade finished, since 0.6.0 would not pass the question round a cut link.

**Cost.** One round trip to all leaders for each such command, and a wait of some seconds at every cluster port while a leader is paused or has just died.

**Still open.** Take a client that has had the replies of all cells but the last. In one history the last then replies. In the other it dies. The others' replies are the same in both, and right only in the first.
They are not asked again, so only a list that goes on naming the dead depot could make that client fail, and then no client would find the new leaders.
So a client must check that `CLUSTER SLOTS` is the same after the command as before.

**The fix made a like case more frequent** (dclients-2). A move or a clean restart between two ports' replies also leaves keys out, or counts them twice, in all but `SCAN`. redis-py asks the ports in turn, and each now takes a round trip.
With 20 ms between depots and none to the client, 28 moves and splits gave 18 wrong answers of 924 and 12 of 1,014, against 5 of 2,107 before. The fix was kept, since each death gave wrong answers for over a second.
Trusting links that seem to work would save the round trip, but not notice a depot that has lost power.

**Tests,** in `sessions/scans.rs`: `the_living_cells_list_a_dead_leaders_keys_or_fail`. `a_sum_over_cluster_ports_…` shows what stays.

**A second model's verdict.** The histories hold for a `DBSIZE` or `KEYS` that each cell answers for its own share, at one address. They do not show that no fix exists: `FLUSHALL` and `SCAN` may overlap, so each cell could cover all keys, at a multiple of the work. And an heir could be listed at a new address, as a replica is in Redis Cluster, which such a client would then ask.

**[Judged again](../what-merges-define.md).** It is a limit in the manual.
