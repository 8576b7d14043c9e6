# The mesh's parts

## Problem

`impl Mesh` had grown to 24 files that all shared its 26 fields. No signature said what a step read or changed, and closing a link in the middle of one
reached into every other.

| option | verdict |
| --- | --- |
| Parts that only exchange messages | The order of steps within one poll is what makes several of them safe, such as logging a note before serving. Queues would hide it. |
| Each part owns all that it knows of a link | Every part would need its own map of links, kept in step. |
| Each part owns its state, and is handed the shared `Local` and the parts that it needs (chosen) | One file shows the order and every dependency. `Local` knows no part. |

A script threaded the parameters, and the compiler's errors said which had to be mutable. Three knots were cut by hand: a closed link is queued and then forgotten by
all parts, the marks report an old disk instead of stopping the serving themselves, and the set of retired cells that are being heard lives with the links.

`Peer` still holds several parts' state for one link, since all of it must end with that link.

## Polls that only keep up

In the calm of 280 cells the mesh took 13% of a ship's time and 18% of a depot's, with no link or map changing. Every mark from a peer had it plan all its links anew.

| cause | share of the mesh's time | change |
| --- | --- | --- |
| looking for retired cells among all 280 | 18% at a ship | The list is made once for each map. |
| finding a range's homes among 243 replicas, and comparing names as text | about 30% | A range indexes its homes. A short name is one number. |
| all other duties at each message | the rest | A poll that follows only marks, the roster's news or a sync runs just those two parts. |

Tracking what each duty depends on would save more, but a missed dependency would stall a move for good. So any other event asks for a whole review, and one follows
every short poll within a second. A mistake then costs a second, and an idle cell still has no timer.
