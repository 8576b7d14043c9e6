# deciding-10: a decision left too late for its answer

**Found** in rolling restarts with two copies and ships at 600 ms. About one restart in twenty gave a ship's lock or pop `UNCERTAIN` after 2.85 s.

**Cause,** from reading. It can wait for a dial for most of its time, and was then still sent.

**Fix.** One that has waited 1.3 s, and has less than a round trip left, gets `BEHIND`.

**Left.** A rerun of eight restarts on a stalling machine still gave ships `UNCERTAIN` twice. [rolling-4](rolling-4-a-far-ships-lock-is-sent-back.md) has the rest. This refusal itself came too early: [satellite-1](satellite-1-a-far-ship-refuses-pops.md).

**Test.** `one_winner::a_pop_is_refused_if_it_cannot_leave_in_time_for_an_answer` in `sessions`.
