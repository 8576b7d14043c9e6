# Making a counter's resets cheap

**Problem.** On 61 machines at half of the peak, a return collapsed for good. The homes of the tag that all 240 ships write were full. Resets were 0.7% of that tag's writes, and three quarters of a home's time.
A reset takes two seconds to reach the other ships, so a hundred are concurrent. Each cost in three ways:

- It named a removal for each run that it saw.
- It left a cut on each of those runs, and every later record listed all the concurrent cuts.
- Its stub listed every actor that had ever reset the counter, so each restart of the fleet made every reset dearer. Past 128 KiB the counter crossed in pieces.

## One removal

| way | why not |
| --- | --- |
| Name the whole key | It needs no new form. But a sweep would then send all of a large hash for one field's reset. |
| Name the unit | The same for a document's text. |
| Leave the others' runs in place, under their cuts | No removal at all. But a deleted counter would keep twice as much, and a run would outlive its deadline and its deletion where no writes are concurrent. Not built. |
| Have a relay remove only what lies between its frame's two vectors | Wrong on paper. An echo raises a window's base over a version that the relay never had. |
| **Name the unit's counts, which are all the parts of its numbers** | Chosen, for a write that takes from over eight. |

A window still lists each part. A sweep lists the name `COUNTS` and all the counts that are left, and the receiver removes the others. Its record then lists them all too, since its peers may hold counts that it never had.

## Stubs

The plan was one stub for each actor, and no list. That keeps what a void needs, the fact that an actor's run was here. But it loses which resets a dark `SET` had seen.
`undelete` needs that to tell a right reset's cuts from the mistaken deletion's, even with three cells.

| way | why not |
| --- | --- |
| No list | `undelete` brings back increments that the dark ship had seen replaced. |
| List only the resets that directly precede | An actor's next stub replaces its last, and with it that link of the chain. |
| A short list in each actor's stub | Ended actors' stubs would take five times the room. |
| **One stub with the last eight resets, and an own stub for each actor once that is full** | Chosen. Up to eight resetters, nothing changes. |

A reset that is off the list counts as seen by a dark assignment whose own list is full, since eight others have followed it and so it is no mistaken deletion. At first any assignment did, though a shorter list is complete.
That was a guess whenever a faulty script had run at over eight cells, and the number had ever had eight resetters, as a busy one has. It takes `--force`, or a holder that goes dark during the run.
So an estate now notes the resets that its backup had seen, as a legacy with no increments, which needs no new form. A list that reaches back to one of those has left off no later reset, so nothing is guessed.
`an_undelete_keeps_what_a_dark_assignment_had_not_seen_…` failed from eight earlier resetters on, and now passes with 200.

That does not end it. If the ship's list has only resets from after the backup, as after eight restarts in the dark, the guess remains: `resets::an_undelete_keeps_it_too_…` is expected to fail.
Eight dots cannot say which of any number of resets a ship had seen, so an exact answer needs the long list that this entry removed. On paper, following who took each reset off the list only moves the error,
since a reset that drops over four notes none of them.
The first form forgot that a reset was overtaken when its actor reset again, and `undelete` gave 5321 for 5000. So a reset that drops only a few says so in their own stubs.

A list of release 0.7.0 shrinks by 32 with each reset. All at once, a hundred concurrent resets would each write hundreds of own stubs.

Deleting a whole hash writes the cuts of earlier resets again as its own. So `undelete` no longer knew whose they were, and brought back increments that a dark cell had seen reset, as 0.7.0 does.
Now such a cut ends with its originals, which older readers ignore. That is about 15 bytes on each, in a deleted key, until the next round. Removing the members one by one would have made `DEL` cost a record for each.
`an_undelete_takes_just_what_a_dark_assignment_had_seen_…` excused those deletions, and no longer does.

## Trims

Dropping outranked cuts inside the merge diverges: the highest may be removed meanwhile. A home's own write does not, and passed 1,000 seeds in each of the model's three modes.
A trim after every merge gained next to nothing at the home, since each link lists its record too. So a home waits until one run has five cuts. It spares a number with an estate, whose low cuts tell what a dark `SET` had seen.

## What each gains

Two homes and 48 ships that write as much as 240, in a `quick` build, on a machine whose 32 cores had a load of 8 to 42. Each row adds to the one above, and each figure is one run in the calm, with no restarts.

| change | the busier home, ms a second | kB a second to a ship | the hottest counter's metadata, kB |
| --- | --- | --- | --- |
| none | 1,787 and 1,574 | 100 and 107 | 21 to 28 |
| one removal | 1,322, 1,307 and 1,340 | 75 to 85 | 19 to 36 |
| short lists, and a trim after every merge | 1,237 | 60 | 7 |
| a trim only at five cuts | 1,119 | 61 | 6 |
| a window lists a record's parts without copying them first | 992 | 60 | 6 |

Short lists were not timed apart from trims. They matter after restarts: with nine of each ship, that counter's metadata was 225 kB before, and is 10 to 12.
Listing each record once for each link was then the largest cost: see [shared windows](shared-windows.md).

**That the collapse has ended is not shown.** The runs with nine restarts and a return had a load of 60 to 200, so every cell starved. A home took 2,560 ms a second before, and 1,040 and 1,510 after. Reads got `BEHIND` in all three:
28,797 before, and 53,522 and 85,460 after. In that last run the replicas did not agree within the 40 s allowed, and in the other they took 22 s. One more run of the new code was stopped after five minutes.

## Frames that were rejected twice

The collapse's logs had 771 such repairs, all on the three counters that were reset most. **Their cause was not found.** Those counters crossed in pieces, which a number no longer does below 4 MiB.

| guess | result |
| --- | --- |
| A frame that is set aside leaves a gap, so a later one lacks its base | 48 random runs with nearly every frame set aside, with sweeps, comparisons and fetches, had three rejections and no repair. |
| Blocks of similar lists match falsely | 32 runs with lists of 4.8 kB had one burst of rejections. By arithmetic about 1% of such frames fail, which might give 771 first rejections. But the next try has no basis, and cannot fail so. |
| Two offers of one unit share their files | By the code they do not. |
| A long vector's voucher leaves out an entry that the ship needs | None was found by reading. |

One false repair was traced and mended, in seed 3110000200. A frame is rejected whole if the peer has stopped a part of its span, and so are those that built on it. Two such stops in a row had the rest repaired. That needs moves, and does not
single out a key, so it is unlikely to be the collapse's cause.

A rejection does not say why it was made, and only the sender logs the repair. The next trace needs that reason from the receiver.

## On an idle machine

One run of a release build, with nine restarts of 48 ships on 2 Mbit/s links: in the calm a home took 758 and 782 ms a second, and the hot counter's lag stayed under 2.9 s.
It was stopped during the return, so that phase and the check of every counter gave no verdict.
