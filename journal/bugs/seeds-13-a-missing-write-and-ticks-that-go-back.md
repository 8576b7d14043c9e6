# seeds-13: a missing write, and ticks that go back

**Fixed. Found by** 20,000 seeds from 73000000. They were traced on `6a66f77c`, and pass there with the fixes and the same timing. No check was changed.

## 73000564: a stopped cell told less than it had saved

It looked like lost data: in the end no depot had a write that the oracle required. The last 6 ms of its shrunk script are all that matters.

| ms | what happens at `core-1` |
| --- | --- |
| 0 | It takes the write, and syncs it. The write is neither published nor sent. |
| 5 | Its next sync fails, and it stops. |
| 6 | Its disk is wiped. |

So the only copy went with a disk, as the promises allow. The oracle frees such writes by asking the dying cell what it has, and that answer was wrong.

**Cause.** A stopped replica cannot tell the end of its log, which will never be synced. It told what it had *published* instead. But replies leave at the sync, so until the next publication
its knowledge went back behind answered writes. Handovers, sessions' floors and answers to strict reads ask the same function.

**Fix.** It publishes first. Having the oracle look at the disk would have passed the seed too, and left that gap.

**Wrong guess.** The earlier wipe and the fill from a stopped depot seemed to be the cause, since shrinking kept them. They only set the timing.

**Tests.** `faults::a_cell_whose_sync_has_failed_still_tells_…` in `replica`, and the script in `shrunk.txt`.

## 73007244, 73009243, 73009691, 73018306: a range that is held again

In each, a ship released a range and came to hold it again. Dropping the range had also dropped what the ship had heard of its homes. A neighbour then brought the ship's own old writes back before any home had spoken,
and `MESH SENT` gave 0 for them. A fifth seed, 73011675, had ceased to fail before it was traced.

**Fix.** What was heard stays true, so it is kept. Such a key now gives nil while the ship joins, and then 1. A truck that holds a new tag for each job must not grow for ever, so a drop forgets the earlier ones once they take 256 KiB.
After that a joining ship can give 0, as the manual allows. Excusing joining ships in the check was not chosen: a clerk would see delivered orders listed as unsent.

**Tests.** `sent::a_sent_key_is_not_unsent_when_its_range_is_held_again_…` in `sessions`, and the first seed's script in `shrunk.txt`.
