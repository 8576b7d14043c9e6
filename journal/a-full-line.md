# What else a long merge's line carried

## Problem

In [the storm](where-the-time-goes.md), merges at 2 Mbit/s took 1.09 to 1.13 times their floor on links that were full for 98% of the time. One such link alone [takes 0.70](compression.md#a-model-on-thin-links).
We guessed at the windows of `{stock}`, one every 3 s. A build that printed each message's lane and each batch's effort showed two causes, and that the guess was half wrong.

It ran the storm with one region of six ships, three or six depots and a floor of 64 s, all on four processors. A script made 13,200 increments a second of 24,000 counters under `{stock}`, which changes about as many items as 240 ships do.

| of a ship's 250 kB a second | took |
| --- | --- |
| `{stock}` | 33 to 59 |
| fetches and lists | 3 to 19 |
| words | 1 to 2, with 12 actors |
| documents that shrank 4.0 to 4.7 times, where the model gives 6.4 | about half of them |

## The tag's home had no backlog

Windows last 3 s only on a link that is behind. But a ship mostly gets `{stock}` from another depot than its backlog, so it got a window each second. Without that script the median merge took 58.5 s, and with it 74.6.

| way | why not |
| --- | --- |
| Longer windows on a link with a backlog | That is the wrong link. |
| The ship confirms late | Credit counts bytes, so windows would queue and not coalesce. |
| The ship has all of a link's windows slowed | A quiet range on that link would be 15 s old for nothing. |
| **The ship tells every link a rate, and a span that would exceed it rests** | Chosen. The tag then takes about 120 kB each 15 s. |

Longer rests would save at most 3% more, and reads begin to fetch at 44 s. Resting spans keep their records unread, so four links with the same rest still share a window.

The first version went by the senders' estimates of their backlogs. A busy home samples a new sweep only every two minutes and meanwhile reports next to nothing, so the ration came and went. It now lasts as long as the backlog.

## The effort fell, and stayed down

| cause | change |
| --- | --- |
| The model was ruled out once jobs took four times their processor time. Light jobs wait as long as heavy ones, so their ratio is worse, and a link that had fallen stayed there. | For the model, that factor counts as at most 2 while it is under 6. |
| One period without rest, as after any pause, lowered the effort for up to 60 s. One link spent 30 s so while it was full and its cell had time to spare. | The model takes two such periods, and a billed link tries again within 8 s. |
| Each link took up to half a processor by itself, so the busiest depots of the storm packed with 1.1 to 1.9. | Links share what the cell leaves of its `--threads`, or a fifth of them. The thinnest go first: the model saves a third of 2 Mbit/s for an eighth of a processor, and `Strong` a tenth of 14 Mbit/s for a quarter. |

We first let the model ignore any slowdown. On a full machine that lost all that the ration had gained.

## Figures

These are medians of six ships, with three depots and `quick` builds. The four processors were full, and other work shared the machine, so the times are rough. The runs were not all in turn.

| code | merges, s | link bytes over the floor's | within 1.1 × floor + 5 s |
| --- | --- | --- | --- |
| before | 79.6, 77.0, 76.2 | 1.05, 1.08, 1.07 | 2, 2 and 2 of 6 |
| rations, the share, and the model at any slowdown | 80.7, 81.5 | 1.02, 1.00 | 0 and 1 |
| and the shorter holds | 89.8 | 0.97 | 0 |
| **and no model on a full machine** | 72.3, 69.8 | 0.96, 0.97 | 6 and 5 |

With six depots, rations alone took one run from 96.0 to 82.9 s, and from 1.11 to 1.02 times the floor's bytes. A run with the first share as well, on a far busier machine, took 106 s. The share's gain for clients was not measured.

## Heavy merges that took 50 s

At the full size, nine merges at 14 Mbit/s took 50 to 59 s for a floor of 34, six of them in the region whose home froze. That home is probably not the cause. Only one of its ships used it for long enough to lose the link, and that had another after 5 s. The home had caught up at 27 s.

Two of those regions' hosts stopped unpacking at 36 to 39 s. Until 48 or 50 s they then served the storm's own pass over all other keys. That pass took an error reply for a missing key, and 4.8% of requests were refused then.
So a refusal late in the pass would be timed as the merge's end. This is inferred from the hosts' samples, since no log has those replies.

## What stands in the way

On four processors the lines stand idle for a fifth of the time, and about half of the documents cross without the model. Only a run on many machines can say what is left there.
A download loses 2.5 s to handshakes and slow start, and up to 4% to fetches.
