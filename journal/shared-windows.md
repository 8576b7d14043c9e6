# One window for all of a range's ships

**Problem.** With [cheap resets](cheap-resets.md), a home of the tag that 240 ships write still took 760 ms a second, where its merges, disk and reads need about 100.
Each of its 24 links listed, encoded and packed the same 7,000 changed runs. Above a total weight, windows were made twice as long, which spared no listing and doubled the lag.

## The design

| way | why not |
| --- | --- |
| Share only the listing, and let each link encode and pack | It needs no new form and keeps each link's stream. But encoding and packing are about a third of a window's cost, and would still grow with the ships. |
| A tail of the cell's own, to which links subscribe (the trial patch) | Each link needs states for joining and leaving, and one that leaves must find its place in history again. The patch served only links with one span. Not built. |
| One stream for the whole crowd, begun anew when a link joins | It would save the bytes that a block loses by standing alone. But every link that misses a window would restart it for all. Not built. |
| **Links keep their records unread, and the first to close in a tick says where the window ends** | Chosen. The shared state is a cache. Whatever a link cannot take from it, it lists from the same records as before. |

What a link sends of a shared window is its headers, in its own stream, and one block with the items. That block numbers actors by their place in the header's vector, so it spells none out.
Shared and own frames go in one batch, or a ship that also holds a tag of its own would report a backlog each second.

- **Echoes stay in.** A link whose peer wrote over an eighth of the window makes its own.
- **Hurry.** A first design had a hurried link leave the crowd. But `MESH STATUS` and `WAIT` hurry every link, so one call a second would have ended all sharing.
  A hurried link now ends the shared window early, at most twice a tick, and sends the last few records by itself while it keeps them for the next window.
- **Links behind a backlog** are a crowd of their own, on ticks of 3 s. Sending them each second's window would take about twice the bytes.
- **Large values** are not shared, since differences and pieces depend on the peer. So a widely held tag of busy documents still costs by its links.

## What each change gains

Two homes and 48 ships stand for 240, unless a row says otherwise. All ran on four processors of a machine with a load of 50 to 150, mostly once each, so the figures are rough.
The old code is a release build and the new a `quick` one, which costs about 1.4 times as much in threads that did not change.

| | a home, ms a second: before | after |
| --- | --- | --- |
| one home and 24 ships, calm | 671 | 310 |
| the same by `scripts/bench_shared_tag.py`, three times in turn | 586, 552, 556 | 250, 232, 222 |
| the same, in the first 10 s of a return | 907 | 715 |
| nine restarts, calm | 678 and 688 | 268, with a fifth of the reads |
| nine restarts, a return | 932 and 1,066, with 40 s of lag and `BEHIND` | 422 and 547, with a fifth of the reads, and nothing refused |

In the first row a ship got 93 kB a second, for 69. The old windows lasted 2 s there, and built on their stream.
In the second the worst lag fell from 2.3–2.7 s to 1.6–1.8, but a ship took 92 to 95 ms a second, for 50 to 55. The build explains about half of that rise, and the shorter windows probably the rest.

| later change | the share of a home that it removed, by its profile |
| --- | --- |
| History keeps each record's weight, which every link had worked out | 12% to 3% |
| A merge finds a unit's parts in one pass, and not by a search for each | It was 6%. Not timed. |
| A shared window is unpacked at full priority | None. Over 64 kB it had gone to the threads for backlogs, which starve on a full machine. |

In a starved return, we counted why links listed records themselves. 2,462 MB went in shared windows, and:

| MB | why | now |
| --- | --- | --- |
| 391 | The link's measured rate was below a window a second. A ship that is short of processors looks so. | Only a link that would need over 3 s makes its own. |
| 355 | Another ship's chunks kept ending the link's window, so it never had one heavy enough to join. | Chunks wait with the other records wherever the span has a crowd. |
| 196 | A link's first window in a crowd | stays |
| 190 | all else | stays |

## What stands in the way

In the calm, with 12 links, a home's profile was: merging 35%, clients 18%, the store and the log 14%, and sending 14%, of which the one window is 10. No function has over 5% of its own.
A merge copies each changed part for the state, the log and history, and a counter's read walks all its runs. Those are next.

**A return misses the aim of 350.** In its first 10 s, reading six ships' sweeps from the journals took 18% of a home. Own listing took about 10% more, probably on those links, whose spans are followed in parts until their sweeps end.

**Words are not shared.** In that starved return they took 1.8% of a home, and fetches 2.7%. Each link's word depends on what its peer has confirmed, and the dates are already looked up once a turn.
A shared word would name writes that a holder has, which changes what reads wait for. That is not worth 5 ms a second.

## A return with many tags

One changed key took 11 kB with one tag, and 554 kB with 1,000 (`scripts/measure_return.py`). About 25 messages each listed all the tags: to attach, to want, to tell of holdings,
of the inventory and of own writes, most of them to every linked depot.

| way | why not |
| --- | --- |
| A tight form in each message | Seven new variants in three protocols, and still 4.7 kB each, so about 100 kB. On paper. |
| Refer to the holds in the map | A ship sends before it has heard its depot, which may have another map. A miss needs a way back in each protocol. |
| A compression stream for each lane | Each lane pays for each form once: about 90 kB. On paper. |
| **The ship names its tags once on a link, and both ends compress with them** | Chosen. No message changes, and no agreement is needed. |

A `Want` of 53 kB now takes 90 B. The return took 77 and 99 kB if the tags had rested for 75 s, and 81, 91 and 130 kB after 5 s, while each tag still has numbers of its own.
The run of 99 kB included a change of homes, whose messages have since been added to the dictionary. What is left is 4.7 kB a link for the tags, 2 kB a link for their names, and words that date subsets of them.

**Restarts still cost.** A return sends a whole vector in each `Want` and in the inventory for each linked depot, at about 13 B for each actor that there has ever been.
An entry cannot be left out, or the peer would send all that actor's writes again. So the ends must find their difference, by the sketch that comparisons use, at one more round trip before the first frame. That is not built.

## Frames that were rejected twice

1,900 seeds' second plays had no repair, so they are no way to the storm's [771](cheap-resets.md#frames-that-were-rejected-twice). Reading found one false repair. A rejection wipes what the peer has confirmed of the span, and the sender
looked at that only afterwards. So if a retry's confirmation came together with a later frame's rejection, the retry counted as failed. On a ship's link that is usual: a confirmation waits to ride with the next message, and the home does not poll for it.
It needs two rejections close together on one key, which false matches in those counters' long, similar lists could give. That fits the storm, but it was not shown there.
