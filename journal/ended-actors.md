# What ended actors and small items cost

## A thousand restarts

A test of one replica had shown under 12 B for each ended actor. A running cluster, with moves between the restarts,
showed more.

| what we saw | why | what we did |
| --- | --- | --- |
| idle links at 70 times their first bytes | The window held the rise of each cell's own entry, which comes a minute after a write. It is one frame for each stretch, and not idle traffic. | The measurement waits for it, and reports it apart: 190 kB. |
| 57 B of stored knowledge for each restart | A core cell's actors are in the ranges that it serves and not in those between, so each border repeated them. | A stretch is stored as its difference from the closest of the last 16: 48 B. |
| a third of a frame's processor time in vectors | `covers` and `join` went through a generic merge of two iterators. | Equal lengths compare side by side. With a release build too, a write fell from 7.4 to 3.5 ms, and the two causes were not separated. |
| a move that took over 60 s | Its target was killed after a tenth of a second each time. It ended 5 s after the cells were left running. | The measurement lets a restarted cell end the moves that are under way. |

## Keeping them once

That still left a core cell at 288 MB under `--memory 256MiB`. A heap profile after 500 restarts and 500 map changes had 28 MB
of its 71 MB in vectors, and no single holder: the frame decoders had 9, history 7, and each link's record of its peer and the
sessions' ledgers the rest. Each kept a vector for every stretch, so the cost was actors × stretches × copies.

| option | for | against |
| --- | --- | --- |
| raise an ended actor's entry over the whole ring, so that stretches coalesce | one vector at rest | Cells must be told where an actor never wrote, and be right about old disks. Every range would name every cell's actors, and writes part the stretches again. |
| let an actor's entry imply its predecessor's last | a vector has one entry for each cell | Every `has` needs a table that dark cells and clones agree on. |
| ids that sort by age | long runs of equal entries | It takes random bits from the guard against clones. |
| cut vectors into chunks by actor id, and keep each distinct chunk once in a process (chosen) | No meaning changes, so it is tested against a plain map. Equal chunks compare by address. | A change to a long vector takes two lookups in a shared table. |

The first three were not built. Simulated clusters have too few actors to be cut into chunks, so seeds also ran with chunks
of two entries.

| after 1,000 restarts | before | after | by what |
| --- | --- | --- | --- |
| a core cell's memory | 288 MB | 131 and 154 MB | Vectors fell to 7 MB of 35 in the same profile. |
| stored knowledge | 44 and 48 kB | 22 and 23 kB | An entry is absent, the actor's highest, or rarely something else. And an actor that was replaced after a drop had never been raised over its ranges, so it differed in each. |
| linking to four homes | 275 and 295 kB | 115 and 120 kB | One packed form, and one for all ranges of a message. |
| the minute after | 155 and 191 kB | 17 and 18 kB | A stretch's first frame refers to what the receiver first said of it. |

We had guessed that long vectors were what made a write dear. Afterwards they were 2% of its profile, and a fifth was a link
looking up all 500 stretches for each batch, to find its receipts. Two knowledges are now compared side by side.

Not built:

- **Naming chunks by digest on a link.** A chunk with a live or new actor differs at the two ends, and among 280 cells that is
  nearly every chunk. A miss costs a round trip, which on an 800 ms link is five times as long as sending 1,000 actors.
- **Closings that share a table.** A closing must keep an entry as it was even when an old disk raises it later, so it cannot
  refer to the knowledge. Packing all closings into one note would rewrite them all for each.

## A tag that every cell writes

Chunks shared the memory, but not the work. A cell's ended actors sort beside its live one, so each live writer dirtied a chunk of its own, and each change hashed and
looked up that chunk and the list of all chunks. Among 280 cells that was 6% of a home of the shared tag, and a year of weekly restarts made it 13 times as dear.

| option | why not |
| --- | --- |
| Sort ended actors apart | No cell knows that an actor has ended, and the order is in stored formats. |
| A shared base, and a flat list of changes | Each change would copy 4.5 kB, which history keeps for every record. Bases that were read at different times would never be the same memory. |
| **Two layers of chunks: an entry moves out of the shared one when it first changes** | Chosen. All vectors of a range see the same actors change, so their shared layers become one again by themselves. |

µs for one operation, in a release build on one core of a busy machine. In the join, each side has half of the writers ahead.

| cells, runs of each | one change: before | after | join: before | with two layers | and chunk by chunk |
| --- | --- | --- | --- | --- | --- |
| 280, 1 | 2.1 | 0.4 | 12 | 8.3 | 0.7 |
| 280, 52 | 19 | 0.4 | 153 | 8.0 | 0.8 |
| 1,000, 52 | 59 | 0.8 | 619 | 32 | 3.0 |

Sending a vector whole, as a link does once, still costs by all its actors.

## Vectors of live actors

Once links lagged in the storm of 280 cells, vectors took 22% of all cells' time. Goals, words and dates are vectors of some 200 live actors, each made anew. Every one was looked up chunk by chunk in
the shared table, had all its entries still, and then met vectors in which the same entries were moving. So no operation took the quick way above.

| option | why not |
| --- | --- |
| Flat vectors up to 1,024 entries | A home keeps one in history for each frame and stretch, and each would be 4.5 kB of its own. |
| A shared list of actors, and plain numbers | Goals name different subsets. Not built. |
| **No still layer up to 1,024 entries, and one pass for any two that have the same still layer** | Chosen. Copies still share chunks, but two that were read apart no longer do. |

| µs, with 200 live actors among so many; a `quick` build | 280: before | after | 14,500: before | after |
| --- | --- | --- | --- | --- |
| whether the knowledge covers a goal | 5.2 | 0.8 | 111 | 0.4 |
| what it lacks of one | 10 | 2.4 | 116 | 3.2 |
| join of two goals | 10 | 1.5 | 11 | 1.4 |
| join of the knowledge and a goal | 9.9 | 2.0 | 118 | 3.7 |
| their meet | 9.9 | 1.6 | 1,386 | 2.6 |

## A year of restarts in a running cluster

Those were single operations. We then ran the storm's calm on 3 depots and 48 ships, and had the depots add 14,500 made-up actors to the knowledge of the shared tag. That is 52 runs of each of 280 cells.
Their shares of counters were left out, as if rounds had folded them. A cluster without them ran beside it, on the same processors.

| processor time, aged over new | a ship | a depot |
| --- | --- | --- |
| before | 1.50 | 1.29 |
| after | 1.04 | 1.01 |

Each row is one pair of `quick` builds over 8 s. The changes were timed together, and the shares are from a profile before them.

| what still followed all actors | share | now |
| --- | --- | --- |
| Each window's voucher named the whole vector. Its home packed and signed that, and the ship packed and logged it: 160 kB a second. | 11% of a depot; 8% of a ship, and the log's writes | A link's first voucher for a stretch is whole. Later ones name what has risen since, until that is half of the vector. A ship keeps two. |
| Each batch of the store had the knowledge and the table of actors. | 6% of a ship, and its flushes | From 1,024 actors on, a batch has only what it adds to a *foundation*. That is written again after a start or a drop, or once the additions are half its size. |
| The note of what the core has confirmed, every 10 s | 2% of a ship | Beyond 16 KiB it is written less often: every five minutes here. A courier file of changes may repeat that much more. |
| Comparing, joining or meeting a short vector with a long one walked the long one, and so did finding a cell's own entries. | not told apart | They seek. |

## Metadata of the relief mix

It stood at 2.3% after 105 MB and 2.8% after 47 MB, against a target of 2%.

| option | saves | chosen? |
| --- | --- | --- |
| leave a run's actor out of its name, since its dot has it | 8 B of a run's 22 | yes: a version count of 0 marks it, so old rows read as they are |
| store only the count of a text's name, for the same reason | about 12 B of a document's 46 | yes |
| a new row format, with a header byte for each part and times as differences | about a fifth, counted on paper | no: `MESH KEYINFO` could no longer size a unit by itself |

It is now 1.9% after 84 MB and 1.25% after 1 GB.
