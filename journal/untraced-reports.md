# Reports that were never traced

Earlier runs and checks left these reports with no proven cause. A model tester tried to repeat them on real cells of commit 6fde8948, with its own load and checker, on 3 cores.
Its main series was 17 runs with random faults. In 4 the cells were starved of processor time, and 4 had thin links. **A report that did not repeat is not shown to be false.**

| | report | result | not tried |
| --- | --- | --- | --- |
| | An increment counted twice, with no resend. | Not in the 17 runs. Of another 24,059 on starved cells, 131 counted twice, and each had been resent with no token. The fault suite resends so too. | |
| | Subscribers were closed with no fault. | **Repeated** in clean restarts, and fixed: [wcore-3](bugs/wcore-3-a-clean-restart-closes-subscribers.md). Not in moves, holds or calm runs. | |
| U3 | A `STRICT` read lacked a ship's write after 10.8 s, during a move on starved cells ([check-16](bugs/check-16-the-check-after-the-redesign.md)). | Not in 83,529 `STRICT` reads. The bound was 5 s, and 5 s more for each ship. | |
| U4 | A read lacked another home's write after 5.6 s, and a clean restart closed a session ([check-17](bugs/check-17-the-check-with-queries-and-queues.md)). | The read: as U3. 28 clean stops closed subscribers, and no other session that the checker could tell from another fault. | |
| U5 | Storms of 280 cells gave 38, and later 8, old values to default reads ([storm-1](bugs/storm-1-old-values-among-overloaded-cells.md)). | Not in 2,573 reads behind backlogs, in 3 runs, of which 2 were starved. | 280 cells |
| U6 | `STRICT` reads lacked writes of 13 s before, just after congestion ([ucore-4](bugs/ucore-4-a-congested-home-falls-silent.md)). | As U3. | |
| U7 | The check of the promises reported 88 stale reads and consumers, and later 12 missing writes ([check-5](bugs/check-5-refusals-and-closed-sessions.md), [check-8](bugs/check-8-what-the-last-check-left.md)). | Not in the 17 runs. Four misses of a pool beside a kill, wipe or restore fit [X31](promise-exceptions.md#exceptions). | consumers of `MESH CHANGES` |
| U8 | A cluster client's write that was answered in 0.33 s was missing after its leader died ([check-8](bugs/check-8-what-the-last-check-left.md)). | Not in 59 kills. | |
| U9 | A neighbour's `STRICT` read missed a stalled ship's writes, and the fix had only a simulated test ([zsync-2](bugs/zsync-2-a-neighbour-misses-a-stalled-ships-writes.md)). | Not in 12 stalls. Of 5,012 reads, the oldest was 4.8 s behind. | |
| U10 | A restarted depot gave old values for 25 s ([zsync-1](bugs/zsync-1-a-restart-forgets-what-was-due.md)). | Not in 60 reads of 2 runs. The simulator shows a case with a failed disk, which is **open**. | a failed disk; over 1,024 stretches |
| U11 | Four failing seeds could not be traced once timing had changed, and seed 502827 did not agree in 60 s ([tests-3](bugs/tests-3-seeds-that-failed.md)). | Not reproduced: a seed means something else on each commit. Of 3,100 fresh ones, none failed. Seed 1577001643 is [slow in that way](bugs/seeds-6-moves-that-never-end.md). | those seeds on their own commits |
| U12 | Forwarded reads got `BEHIND` for 25 s after restarts and moves, once for a write that no cell had ([check-8a](bugs/check-8a-a-restarted-cell-takes-gigabytes.md), [check-8b](bugs/check-8b-moves-keep-a-lost-write-in-reach.md)). | Not in the one unstarved run, which had 1 refusal in 1,635. | tracing the starved runs' 288 refusals |
| U13 | A request was refused just after a new hold ([faults-1](bugs/faults-1-young-writes-pass-for-due.md)). A clean stop doubled a pipeline, under a fix that was then dropped ([sess-4](bugs/sess-4-clean-stop-doubles-a-pipeline.md)). | Not in 15 holds with 27,584 replies, nor in 15 stops with 529 pipelines. | |
| U14 | A depot's knowledge grows by 22 bytes with each contact of a ship that never catches up. | **Repeated**, and open: [U14](bugs/U14-knowledge-grows-with-each-contact.md). Over 170 contacts it levelled off near 967 bytes, and it was 36 at 20 s after the ship had caught up. In the simulator it still grew after 120. | |
