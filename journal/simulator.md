# What the simulator checks against, and what it found

## Problem

The promises must hold under orders of events that real processes seldom produce. The checker needs the right answer for
a replica in the middle of a merge, which depends on exactly which writes it has seen.

## Where a write's past comes from

| option | verdict |
| --- | --- |
| Carry a hidden set of operations in every frame and log entry | exact, but the simulator would no longer run the real wire and disk formats |
| Infer pasts from replies alone | all that the fault suite can do; it must accept several outcomes for concurrent writes |
| Take the cell's knowledge at the write as its past (chosen) | one right value for every replica at every moment |

Trusting knowledge looks circular, but the check is that data equals the merge of what knowledge claims. Knowledge that
claims too much or too little then shows as a wrong value, and at the end it must cover every saved write. All six
planted bugs are caught.

Sessions are checked from replies alone, since forwarding hides the dot. The n-th increment adds 4^n, so any value shows
which increments it holds, and a doubled one shows as a digit above 1.

Each state machine is polled only when its contract says so. Polling everything after every event would have been
simpler, and would have hidden missed wake-ups.

## Found

In the first 4,000 seeds, all as clusters that never converged:

- A home restored from a copy was never sent its own write back, because echo suppression outlived the old disk.
- A link kept what a peer had confirmed across that peer's drop, so a handover or a refill never ended.
- The only home of a range, restored to a disk from before it was filled, never served again.
- New sessions were refused for ever after a forwarded write was lost with a disk.
- The balancer took the passes of collection rounds for client load, and kept moving slots in an idle cluster.

4,000 seeds then passed, and 108,000 still failed 12 times. Three were wrong answers:

- **A revived removal** (two seeds). To spare a write-back, a sweep's receiver compared against the store's last snapshot
  whenever that covered enough. After a drop and a refill within two seconds, that snapshot knew *more* than the cell, so
  it showed no item to remove. The shortcut was ten minutes old. Snapshots now never lie before a drop.
- **A lost member** (one seed). A cell that had dropped a range was made its founder after the other home lost its disk.
  That path skipped the step that takes a new actor, so the cell's next write covered its own dropped dots.

The rest were busy loops in reading ahead, an overflow in a wake-up time, and two hangs with retired cells. So 4,000 seeds
are a smoke test, and a change to merging or moves needs 100,000.

## Where the checker was wrong

- It demanded silence 30 s after the last write, but a range may be owed a round then. A spell with a round in it is now
  skipped, at most three times, and the byte limit is the same.
- It demanded that a session see other connections' writes when the only cell that had one was retired. The contract
  excepts cells out of reach.

## Seeds whose links are too thin

About one seed in 10,000 fails with "no convergence" and is no fault of the cells. It draws one frame in flight, pieces of some 30 bytes and a delay
of 150 ms together, so a link carries 100 to 200 bytes a second, and its counters have many writers. With the limit raised for the experiment, two such
seeds converged after 61 to 80 s, and their backlogs moved all the time. The draw and the limit were left as they are.
