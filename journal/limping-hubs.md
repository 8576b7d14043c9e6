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

## What stays

- **Moves start however short a depot is.** Three fills at once are the limit at each, and all copies of a slot move together. Fewer at a depot that lags were not tried.
- **A range with under five homes keeps its ships at one that lags.** Homes also lag while they pass a return on, and ships that fled those would send their backlogs twice.
- **Words are dear once knowledge is cut up.** Dating took 6.5% of a home's host, and reading and writing the dates 4.7%. By reading, a word dates each writer from the lowest of its stretches to the highest, for every piece of every step, and so repeats the whole lag each second.
  Dating a tag's pieces together would end that, but makes some writes due early, which breaks the first minute. Not repeating dates is unsafe, since a piece may learn an earlier one.
- **A full inbox of words or fetches closes its links.** Both are compressed as streams, so no message can be dropped.
- **`STRICT` reads wait for a limping home's late word,** as they promise. Default reads do only after 38 s.
- **The first of three homes relays for the others** until it has lagged for 0.75 to 3 s.
