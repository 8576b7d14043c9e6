# A ship's own pop never goes back after its hold is released

**Fixed. Found by** a model, as tester.

**Showed as** 26 of 1,000 jobs missing after a slow worker at a holding ship closed its side, once the hold had been released. Release 0.8.0 sends such a client its replies.

**Cause.** [The undoing of a cell's own pops](open-pops-not-undone-a-cells-own-pops.md) kept the replies back and made pledges of them. A return has no user, so the core refused it with `NOPERM` for ever.

**Fix.** At first a field cell's own pop lost its claim again, and eight of the first 60 seeds of the play of jobs lost jobs by that. It now has one, and so has a waiting pop that any cell runs by itself.
The loss came from keeping a reply back whose element could not be returned. So a claim says whether its element would go back, and the reply is kept back only then. A field cell's pledges hold up no release. None of these was built:

| option | why not |
| --- | --- |
| The core accepts the return | A stolen ship could push to keys that it no longer holds. |
| The return goes as the pop's user | That user may have no right to push, and the ship would have to store a password. |
| The release waits for the ship's pledges | A leaving cell takes no writes to the range, and the core takes none from it. It would also have to wait for unsent replies, which have no pledge yet. |

**Cost.** A waiting pop at a holding ship saves a pledge, and deletes it within half a second. It also waits for its commit before the next command starts, as one at a depot does.
So pipelined `BLPOP`s took 581 to 659 µs of the ship's processors, against 44 to 84 before. Pipelined `LPOP`s took 28 to 52 against 27 to 47. Those are three runs each of the `quick` profile, on a busy machine. A worker that sends one pop at a time waited for that commit already, and was not timed.

**Left.** If the reply cannot be sent and the hold ends before the return, the element stays in its pledge. That is logged, and it goes back when the ship holds the key again.

**Tests.** `one_winner::unsent::a_pop_that_a_cell_runs_by_itself_…` and `a_ships_own_pop_reaches_…` in `sessions`, and all 60 seeds of `seeds/jobs.rs`.
