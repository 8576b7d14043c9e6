# Shared ranges go first, and every link runs at once

## The download waited for the upload

With link bytes at 1.04 times the floor's, a merge with a floor of 12.3 s still took 18.1 s. What a returning cell downloads
is mostly what the others upload to the shared tags. A cell that began with its own tag left their downloads idle for six
seconds.

Ranking ranges by how many field cells hold them changed nothing: 18.7 s, and 16.6 s on a second run. A trace of each link's
bytes showed why. A field cell has a link to each of its homes, and they split its one line evenly, so the order has to hold
across links. With a link yielding to a more urgent one, a floor of 16.4 s took 20.0 s.

On a 600 ms link the handover then cost 4 s of an idle line, since the next connection began in slow start. A link now stops
holding the others back four round trips before its estimated end.

## A cell changed home in mid-merge

Runs with the same bytes differed by up to 15 s, and homes' frames were rejected by the hundred. A trace of each link's
starts showed cells going back to their preferred home halfway through. They may when no link has a backlog of over a second,
and the estimate dipped below that: the rate was overestimated (`link-pacing.md`), and a download that waits for other cells'
uploads is at times really empty. The cell now waits until there has been no backlog for 5 s, and
until that home keeps up (`slowest-of-sixty.md`).

## Admission

The plan was to let a home serve a few sweeps at a time. But the links are the bottleneck, not the home, and a link that
waits its turn can never make the time up. So all links run, and what is bounded is what they share: the memory budget is
divided among them as credit, and they queue for a fixed number of threads, one batch at a time.

## History is drained at once

A link first was to keep only a cursor into the shared history, and read when its window closed. A home in a storm turns its
history over in under a second, so every slow link would have lost its place and swept all its spans. Each link now copies
what concerns it into its own window within 20 ms. When chunks to pass on come faster than the link carries them, only
their span is put back for a later sweep.

## Homes were the bottleneck at 50 Mbit/s

Six cells with 1.2 GB took 36.6 s against a floor of 15.2 s, with their links half idle and the homes under one core each.
Every chunk took a fresh snapshot, to keep its tail short. Under load that forces a write-back, which takes all key locks
and waits for a log sync, while the link holds one of two turns. Three changes together brought it to 19.6 s: chunks use
the store's last snapshot while history reaches it, sending and receiving have their own turns, and a link that is not full
compresses less.

Merges also filled the write-back budget until commands were held back with them: the p99 of writes went from 16 to 295 ms
in a storm. With a backlog stopping at three quarters of the budget while clients write, it went from 23 to 28 ms. Both are
single runs on a busy machine.

## What the simulator found

- A restored peer never got its own last write back. The frame had come over the old connection, was not yet in history when
  the new one looked, and was then left out as an echo. A record now counts as an echo only if the peer is known to cover it.
- A cell that dropped a range and held it again was never refilled. Frames that it had sent while leaving still stood as
  proof of what it knew. Wanting a span again now voids them.
