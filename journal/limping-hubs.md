# Homes that limp, and a busy tag that fell behind

## Problem

On 61 machines, a quarter of the depots lost 20 to 65% of their time to their hosts. The storm held in the calm, and collapsed once the slots began to move. Each depot's `MESH STATUS`, read every few seconds, gave the order of events at the homes of `{stock}`:

| seconds after the moves began | what followed |
| --- | --- |
| 0 to 5 | Every home lacked writes of over 2.5 s ago, and went on doing so. Five homes of the tag limped. |
| 5 | Fetches rose, to about 1 MB a second from each home. Requests that were held for their sessions stalled every pipeline. |
| 25 | Looking at held requests took 9.5% of a sound home's host, and fetches 6.6%. |
| 30 to 45 | The homes' knowledge grew from 9 to 35 kB. We infer that ships reset counters which they had fetched, since those are merged by themselves. |
| 50 | Ships got `BEHIND`. Words took 800 ms a second at each home, and 13% of the ships' hosts. |
| 55 to 70 | Homes counted each other as apart, and one closed 288 links because 128 MB of words or fetches waited. |

So the first step is the cause, and the others keep the cluster from recovering. **It was not reproduced on one machine.** The changes below rest on those figures, on reading, and on small tests.

## What changed

| cause | change | by itself |
| --- | --- | --- |
| A home with two slow links took itself for the slow one, and went round nobody. With several limping homes, most sound ones have two. | A link does not count if its other end has more slow links. A home that does count as slow is no hub, even over links that are idle and so look sound. | Of ten homes, three get their frames every 3 s. The other seven now exchange writes within 1.5 s, where they waited for those three. Ten slow homes still keep under 20 links. |
| Joining and leaving homes minded no slowness, since their own links are always slow. | They go round a hub that is slow to others too. | A new home had its first write after 2.75 s, and now within 1.5. |
| A writer whose only link led to a limping first home was held for good. Holding kept that link from counting as slow, so no way round showed that the third home would keep up. | A link that lags by 3 s counts as slow in any case. | It is so marked in 10 seconds of 10, where it was in none. With the way round, no writer is held. |
| All busy links between homes shared two turns each way, a batch at a time. One link can carry all of `{stock}`, and got as many turns as each of twenty moves. | Polls with new writes next have turns of their own. | Not measured, and it has no test: the simulator has no turns. |
| Held requests got a look at every poll, and a busy link is polled hundreds of times a second. | They get one when they are woken, when the peer frees or withdraws one, and every 100 ms. | A hundred idle polls look at nothing, and one merge looks at each once. Not timed. |

Ignoring the blame of a link was tried alone first, and changed nothing in that test. A limping hub adds no links, so its idle ones looked sound, and the others still counted on it.

**A second run with all of these collapsed in the same way,** on hosts that withheld 20% on average. Nothing futile was large at its onset: the moves add a quarter to depots that are full.
Three homes of the tag had 0.8 processors for syncing and backlogs of 100 to 170 MB, and kept their ships.

## Ships leave a home that lags

Such a home sends its ships writes that are nearly due, so they fetch, and it holds back their own. The hard part is a sign that only the limping home shows.

| sign | why not |
| --- | --- |
| The home calls itself slow. | That flaps, also on sound hosts. |
| Its links count as slow. | So do all links with a move's backlog. |
| The ship lacks old writes. | So do all ships, while any home is late with its own. They would all change homes in vain. |
| The home lacks writes that a linked home has had for 10 s. | So does each partner of a home that is late in sending. |
| **The same, for the writes of most of the range's replicas** | Chosen. A late sender holds back only its own and its ships'. |

The home tells the range's holders that it takes no merges, which ships of 0.7.0 understand too. It tells those that are not attached as well, or they would go back and forth between two such homes.
In the simulator, with five homes and eight ships, the ships of a home that lags leave it, and come back a minute after it has caught up. No other ship moves, also when a home is late in sending. This has not run on real cells.

## Two ways in which a small range falls far behind

A later run had [a probe of the tag's lag](where-the-time-goes.md), which we first read as a standstill behind the moves. Its figures ruled out most suspects.

| suspect | what the run showed |
| --- | --- |
| Backlogs wait for the store. | Unlikely. The lagging homes' compactions ran or waited for a processor for about half of each second, or less. |
| The tag shares its links with the moves' sweeps. | Only at first. From 22 s after the dark began, most homes swept next to nothing, while their backlogs stood at 10 to 200 MB. |
| The lag is a standstill. | Partly. In 212 climbs to 20 s or more, it grew by 0.6 to 0.96 s a second, and 0.8 in the median. The median one had 16 s with under a second's progress. |

A backlog with no sweep is a queue of windows. We reproduced two causes, and cured each by itself.

| cause | change | in the simulator, before and after |
| --- | --- | --- |
| Windows closed every 0.2 s however many waited, and were never joined. Up to 48 MB queued at the sender, and more within the credit. A home that merged too slowly worked through them all, though each overwrote the last. | A range that keeps writing the same units, at most 4,096, keeps its window open while its last is over 0.5 s late. | The lag after 30 s was 19.7 s and growing. It is at most 3.0 s, or 7.6 s beside a move. |
| A sweep walked what was furthest behind first, for 64 batches at a time, and a move is behind by everything. | Between homes, a range of which the peer has nothing goes last, but gets one batch in eight. | A range that dropped out of history, or took a way round, stood still for 16.2 s beside one move. It now waits 1.3 s. |

That eighth also ends a move which used to starve beside a range that fell behind again and again.

The first cause shows on three real homes too. One was stopped for 48.5 ms of every 50, while the first took 50,000 to 63,000 increments a second of 2,000 counters. In three runs of 25 s each, taken in turn, its lag reached 13.2, 11.0 and 15.7 s before, and 1.9, 3.0 and 2.5 s after.
Every counter was right. Stopped for 45 ms of 50, it kept up either way. The second cause was not tried on real cells.

- **Only ranges that repeat themselves rest.** Others would gain nothing, and the pauses could hide a lag from the throttle. That was not tried.
- **Comparing a window with only the one before** left a lag of 9.1 s. Short windows have little in common, so the range was found out late.
- **A range with transactions in its link's window does not rest,** nor one that adjoins a large, busy range on the same link.
- **The run's long halts are not explained.** A queue crawls, and the moves' sweeps had ended. By reading, a sweep on a starved home waits for one of two turns, whose holders may be sampling or writing the store.
- **Neither cure has run at the full size on hosts that limp.**

## What stays

- **Moves start however short a depot is.** Three fills at once are the limit at each, and all copies of a slot move together. Fewer at a depot that lags were not tried.
- **A range with under five homes keeps its ships at one that lags.** Homes also lag while they pass a return on, and ships that fled those would send their backlogs twice.
- **Words are dear once knowledge is cut up.** Dating took 6.5% of a home's host, and reading and writing the dates 4.7%. By reading, a word dates each writer from the lowest of its stretches to the highest, for every piece of every step, and so repeats the whole lag each second.
  Dating a tag's pieces together would end that, but makes some writes due early, which breaks the first minute. Not repeating dates is unsafe, since a piece may learn an earlier one.
- **A full inbox of words or fetches closes its links.** Both are compressed as streams, so no message can be dropped.
- **`STRICT` reads wait for a limping home's late word,** as they promise. Default reads do only after 38 s.
- **The first of three homes relays for the others** until it has lagged for 0.75 to 3 s.
