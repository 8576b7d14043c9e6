# Trouble that spread over a shared tag

At [the full size](the-storm-at-full-size.md), the homes of `{stock}` never recovered once they had fallen behind. We looked for what turns trouble into more work.
A build with counters logged, at each cell and for that tag alone: stretches, frames, items, sweeps by cause, links, and how far history reached. It showed two loops.

## Sweeps spread

A merged sweep, or a fetched key that was merged by itself, was passed on as it came. That closed the window over just its span, on every link of every replica.
Each receiver's knowledge was then cut there. Every later frame and record came once for each stretch, and so did the chunks of the next sweep.
Many of those sweeps were needless: a link chose one whenever its peer had got a little of its history another way, as after a change of homes.

| change | by itself, in the links' `crowds::` |
| --- | --- |
| A small swept record goes in the window. | 30 returning ships cost another at most 6 frames, and not 30. |
| So does one that names no removals. The window's frame is then marked as swept over that span. | 100 merges of one key cost at most 3 frames, and not 100. |
| A frame is rid of what the peer has, so history no longer counts that as waste. | A ship that changes homes needs no sweep, and under a twentieth of what it already has crosses again. |
| A merge records no item that no new write has touched. | An item that comes two ways is passed on once. |
| Many small concurrent versions do not make a unit oversize. | A counter that 60 of 240 writers have reset at once stays in its window. Not timed. |

An echo raises a window's base, and a peer looks for unnamed removals only above the base. So an echo first closes the window wherever it has any. Without that, a ship kept a removed write of its own.

The storm with 10 core and 60 field cells, of which 18 return, ran on six shared processors at 15,000 requests a second. Each column is one run, and the second also has the change below.
A row gives the worst 10 s of the merge. Rates are sums over the homes.

| | before | after |
| --- | --- | --- |
| stretches at a home, mean and most | 3.5 and 9 | 1.2 and 3 |
| frames to ships, a second (calm: about 120) | 756 | 141 |
| records, a second (calm: about 170) | 501 | 179 |
| chunks passed on, a second | 301 | 0 |
| links swept anew, a second | 13 | 0 |
| sweeps of ships during the moves, a second | 1.1 | 0 |
| the whole merge | 96 s | 70 s |
| refused in all | 310,000 | 325,000 |

So the work no longer multiplies, but refusals did not fall: those processors were full anyway. The times are weak evidence, since other work shared the machine.
With 280 cells on 32 processors and `--rate 30000 --hot 20000`, the tag's two slots had 2.6 stretches at worst, and at most 6 at one home. We have no count at that size from before.
That run still refused about half of all requests while merging. Words took 27% of the core's time, and the ships' one disk was late.

## Homes came to sync each with each

Homes go round a slow link. When all are short of time, each way round is slow in turn, and is gone round too. In that run of 280 cells, a home went from 1.8 partners to 6.9, and the items between homes from 6,000 a second to 39,000.

Now a home that has slow links to two others of the range adds none for slowness alone. In the simulator, ten homes each got their frames only every few seconds, for a minute:

| frames every | links before, mean and most | after |
| --- | --- | --- |
| 1.5 s | 18 and 45 | 9 throughout |
| 3 s | 18 and 45 | a mean of 9.1 |
| 5 s | 25 and 45 | 20 and 24 |

The cost: where two homes of a slot with four or more are congested at once, the others may wait for them, until a link confirms nothing for 4 s.

## Guessed wrong, and left

- **History reached.** At 280 cells it held 17 to 39 s on average, except just after a start, and ran out under about one link in the whole run.
- **A link that confirms nothing for 4 s is still gone round**, as the last row shows, and ships then attach to more homes. A home cannot tell that from a cut between two others.
- **Moving one copy at a time** was not built. With a third at a time, the moves in the run of 280 cells swept no ship, but the processor time of the old and new homes together doubled.
- **Longer windows behind a queue** were not built. By estimate, 12 s in place of 3 would save 60% of this tag's items on such a link, but no listing. Writes that do not repeat would lag up to twice as long.
- **A sweep counts as small** up to about 130 small keys, however many cells write them. A larger one is still passed on as it came.
