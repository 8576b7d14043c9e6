# check-5 and check-7: refusals during moves, and sessions closed with no home lost

**Found by** the check of the promises.

**How it showed.** In its last runs, with 4.2 million requests and 561 faults, 7 reads got `BEHIND` while their slot moved, and 9 sessions were closed just as a congested link recovered. An earlier run had one drain that
took over 150 s, which is [drain-1](drain-1-a-drained-depot-feeds-its-ships.md) or like it. The same runs had 88 reads and consumers that the check judged stale. The check itself gave such reports, [as shown below](#the-stale-reads-and-consumers).

**Cause of the closings.** Two were repeated with moves and a congested depot, on seeds 9402 and 9403. Both followed a refusal for the session's own `UNCERTAIN` write. That home's link had only stalled, but it counted as out of reach
a second after the write's lease. Other connections' writes passed the uncertain one from the lease's end on, so it could outlive their removal.

**Fix.** As for [what it has shown](tclients-14-a-short-silence-loses-a-pools-write.md), a silent home stays in reach for a request's whole wait.

**Test.** `given_up::a_short_silence_of_its_home_closes_no_session_and_lets_no_removal_pass_it` in `sessions`.

**Cost.** When a home hangs, a write that must see an uncertain one waits up to 2.6 s from the stall, and not 1 s.

**The refusals.** Two were repeated on seed 2501, with 82% of the processors busy and a change of the map every half second. Both were `STRICT` reads of one tag, which waited just after a move of its slot and two drains.
Seed 2504 gave three more, at 83%. Yet 41 simulated runs of `STRICT` reads through two moves and a split refused nothing, with the mesh, the log, sync or reading ahead slowed to one turn in up to 0.9 s.
Traces showed that each change of a range's links shuts it for 0.5 s or more, and that such waits overlap. [One cause](tlast-1-an-idle-return-refuses-reads.md#refusals-during-plain-moves) is mended, and the wait now ends on time and not at the next tick.
On a busy machine, `split,move,hold,drain` still had one such refusal in 2 rounds of 7 after that. A read also waits for doubts that arose after it came. Letting it pass those was not built: one doubt often takes over from another as a range
changes links, and a read that passed the second would be stale.

**Fix.** When a linked replica says that a range has a home again, its word is due by way of that home. Reads waited 0.5 s for that, however brief the change had been. They now wait only for as long as it lasted
beyond 0.5 s, and at most as before (`goals/expected.rs`). Within that time nothing becomes due: what was announced earlier stays parked at the old home, and the rest is at most 3.5 s old. A new link, and a cell that has just
started, get the whole wait.

**Test.** `words::a_ship_that_keeps_changing_homes_for_a_range_has_no_strict_read_of_it_refused`. The check ran `split,move,hold,drain` on seed 2501 with three more `STRICT` readers at each cell, four rounds on each build side by side, at 43 to 62% of the processors:

| `STRICT` reads | all | waited over 1 s | longest | refused |
| --- | --- | --- | --- | --- |
| before | 14,884 | 199 | 2.65 s | 8 |
| after | 22,933 | 7 | 1.47 s | 0 |

A machine with no CPU to spare can still make a word late for longer than a read may wait.

## The stale reads and consumers

Those records were not kept, so the 88 cannot be judged again. But the check had two faults then, [since mended](tests-2-wide-excuses.md#false-alarms). Each was put back and provoked on 0.5.1, beside the mended check.

| fault of the check | provoked by | with it | without it |
| --- | --- | --- | --- |
| The relay took a large first piece on a line that had just been capped, and silenced the line for up to 8 s. The cells rightly took it for dark, and the judge did not. | The relay stands still for 2.5 s as a cap of 4 kB/s begins, as on a crowded machine. Three rounds each, on seed 9403. | 735 stale `STRICT` reads | 0 |
| A consumer stopped at the end of a listing that had begun before the last writes. | Pages of 12 keys, and no fault. Each consumer was judged at both endings, in five rounds on seed 12. | 57 stale keys | 0 |

Neither showed with less help: not the first in 14 rounds of congestion, nor the second in 36 rounds. So this shows that the check could give those reports from right answers, and not that each of the 88 came so.
