# Faults that the last promise check found

## A join that held its session

**Problem.** A write was answered after 6 to 7 s, though every wait has a deadline of 2.6 s. A stock client sent it again, and it
counted twice. The first guess was the depot's restart just before. That was a coincidence: in each case the map had no majority.

A transaction on a split tag asks the map to join the tag. Nothing read the answer, but the question counted as outstanding, and a
session takes up a new routing table only when nothing is. A cell's own home is never given up on, so the session stood until the
proposal failed after 15 s.

| option | verdict |
| --- | --- |
| Ask under a session of its own | Needs a second kind of session in the router, for one message. |
| Give up on the cell's own home too | It could no longer say that a write has not run, so more replies would be `UNCERTAIN`. |
| Answer at once, and go on proposing (chosen) | Seed 79 of the fault suite passed 7 of 7 runs, and 1 of 4 before. |

## An answer that a backlog overtook

A fetch is answered "same" when both ends have equal versions. A backlog can then replay a version that the peer had already seen
removed. Merging such a frame forgets the answer, but only one that has arrived. In simulator seed 8012167 the frame came
while the answer was on its way, and a new home then passed the wrong "same" on.

Comparing the key's digest with the one that was sent would refuse every answer for a key that is being written. So an answer is
refused only if the key has gained a version that the peer had seen, and the key is then asked for again.

## A clock of 0

A cell that knows its clock to be wrong reads it as 0, so that nothing expires. `PEXPIRE k 0` is stored as 0 too, and one comparison
took that for a life still going. That cell showed a value which the others hid (seed 8012683). Shrinking the seed gave no result
in minutes. Printing each replica's items and clock showed equal items at once.

## A token that overtook its pipeline

Pipelined tokens choose their cells one after another. In seed 8016069 the key moved to this cell between two choices. The first write
went to the router, to be turned back, and the second ran here at once. Now a job that is bound elsewhere sends the session's later
ones through the router too, as any other diverted job does.

## Not mended: goals that are lost in moves

The overtaken answer was not the cause of the suite's stale reads with `--only long-backlog,move,split --seed 29372`: 4 of 7 later runs
still had some, on an overloaded machine. They come in bursts, a second or two after a move.

A debugging build printed the state of each default read that found a backlog's key absent. It caught one. That home had no goal at all for
the key, and no list or answer had cleared it. Its one link for the span led to another home, which offered nothing. So the goal is lost,
and lists are not at fault in that case.

A guess that fits, and is not tested: a ship's announcements are rationed, so under constant moves it may not speak for a span at the
new home before the old home's handed-over goal has lapsed, after 16 s. A home does not count a ship's silence about a new span as
unknown for default reads, and has no way to tell other cells that it does not know. That lapse is a timer standing in for evidence.
A goal should last until the link that takes over has spoken.
