# Cheap words, and keys ahead of their reads

This builds on [freshness-from-goals.md](freshness-from-goals.md).

## Problem

Among 280 cells, 95% of reads' long waits were for a peer's word or a doubt. Reading ahead took 12 to 16% of all processor time with no backlog, and one update held the readers' lock for 17 s.
Behind a long backlog, other cells' p99 on 2,000 small counters was a round trip to the ship or more.

## One rule

**A cell knows what is in reach only as of its oldest word.** A write that a word does not name is due no sooner than 38 s after that word, so a default read needs none younger.
[storm-1](bugs/storm-1-old-values-among-overloaded-cells.md) has what that mended. The same rule dates a ship's writes after a split ([xsync-2](bugs/xsync-2-no-minute-after-a-split.md)).

| option | outcome |
| --- | --- |
| Offers that die after 15 s, and one timer in each cell | It would delete most of `goals`. But in its model a line that stalls for 20 s gave 13,641 old values in 105,600 reads, and it needs reads that answer when their wait runs out. Not built. |
| `STRICT` reads ask, so that no doubt is ever sent | A calm `STRICT` read would cost a round trip for each link, against the contract. On paper. |
| Keep the goals, under that rule, and make them cheap | Chosen. The notes and timers for restarts stay, since each answers a test of an old value. So the module has not shrunk. |

## What was changed

The shares are of reading ahead's own samples, in the profile that showed each cost. The changes landed in three groups, so none has a measured gain by itself.

| cost | change |
| --- | --- |
| Words shared a turn with disk reads, and a pool with merges. | The speaker has its own thread and timers. Fetches have another. |
| Every link carried a word each second under steady writes. | A link that keeps up carries none. The clock in its other bytes says the same. |
| Each link's goal walked all other links, and each doubt walked them again. | Sums from both ends give "all but one" in linear time (`goals/news.rs`). |
| A read built several vectors, even with nothing due. | It walks them, and builds one only to wait. |
| Keys that writes had merged cut every goal and date. The note of dates was built ten times over, at 27% of words in a merge. | Goals are smoothed, and the note takes one pass. |
| Each new link opened a compressor for its first word: a quarter of words at depots. | Words go as they are in the core, and for their first 32 kB elsewhere. |
| Reads fetched keys whenever a link trailed by 2.5 s: 20 to 23% with no backlog. | They do so only behind a link that needs 5 s or more, or for a write that is half due. |

After the first four, words took 0.5% of the depots' time in the calm of the tenth-size storm. Among 280 cells on a full machine, where links trail, they still took 11%. That run had none of the last three.

In it, linked ships refused reads of the stock tag for seconds while its slots moved. The cause is inferred from the code and the profile. A span that left a link before it was spoken for renewed every word that earlier links had lost,
so a run of moves kept those until they expired. Only a link that fails now does that, and in the core only for the same peer (`lateness::a_run_of_moves_in_which…`).
A later storm, in which changes of the map took over a minute, also shut out four ships for their word. A home that is slow to follow a ship to another went on waiting for a word that the ship had rightly given up.
Such a word no longer ages while the range is placed at both ends (`lateness::a_home_that_is_slow_to_follow…`). That cause is inferred too.

With the first of those fixes alone, 280 cells refused nothing through 440 moves in the dark. But 38 s after a depot froze in the merge, reads of the stock tag began to wait, and did so until the run was stopped. No value was wrong.
That fits a lost word which failing links kept renewing, but it was not traced. Since then a doubt also ends after ten links, as a goal does, and only a field cell's links to the core renew each other's lost words.
Reads that wait for a word are looked at only when one has come, and a cell logs which word its default reads wait for. These four have no test of their own.

## What the last storm showed

**The merge of 280 cells on one machine still collapsed, and late words were why.** With all of the above, nothing was refused in the calm or through 440 moves in the dark. Refusals then rose from 25 s after the return to about a third
of all requests, and fell as merges ended. No value was wrong. Words took 26% of the machine. The cells' warnings, each of which names only its cell's oldest word, show two stages:

| after the return | warnings | the word that reads waited for |
| --- | --- | --- |
| 27 to 47 s | 308, all of this kind | A *lost* word, 38 to 48 s old. These date from the restart of every cell, 15 s before the return, and from the return itself. The links that owed them were long gone. |
| from 67 s on | about 500 in each 20 s, most of this kind | A doubt that had come over 1 to 6 links, up to about 100 s old. Only 7 warnings in the whole run were for a word that a cell's own peer still owed. |

Lost words of up to 219 s were logged too.

The first stage follows from the rule for losses. One lasts for as long as any word in its range is older than its gap, and only a cell that hears its peer directly drops it. That cell does not either, if the peer has just restarted.
So where every cell has restarted and some word among 250 is always 10 or 20 s late, every lost word lives to expire, though its peer has been speaking all along.

The second stage is not traced. Since hardly any cell misses its own peer's word for that long, those doubts have probably outlived their cause. Either each relay is itself tens of seconds late, or an ended doubt is still trying other ways.
The warnings cannot tell these apart. Waiting reads and their fetches then take the processor time that words need.

[newest-doubt-wins.md](newest-doubt-wins.md) has the causes, and what replaced this part.

## Small keys first

| option | outcome |
| --- | --- |
| Send them as frames ahead of the bulk | Each cuts the knowledge at every replica, at about 8 kB. On paper. |
| The ship pushes their states | It spends the line where nobody reads, and relays need a second way to pass them on. On paper. |
| Lists name them, and a cell whose clients read widely fetches them | Chosen. Names travel with marks, and the fetch is the usual one. |

A fetched key that no client has seen is dropped when its source goes. So these cost a few hundred bytes at one cell, and cut nothing.

The first version still made about 1% of reads wait. A new mark undid all that the list had said of its key since the last fetch, so other keys' writes fell due for it at once. A mark now keeps its last long pause.
Keeping only the mark before the last did not help, since a relay passes each mark on twice.

[The figures](figures-before-0.6.0.md#small-keys-behind-a-long-backlog) are in the manual.

## Not done

- **A key that a client has seen or overwritten still cuts the knowledge** ([shortcuts-3](bugs/shortcuts-3-stranded-keys-overrun-memory.md)). Writing beside it, and removing the fetched version later, would spare the cut. But a `DEL` at a cell that has
  only the new version would then bring the old one back.
- **A copy of a disk still waits 8 s in the dark.** Silence and a slow link look alike until the first byte, which takes two round trips. At 800 ms with one lost packet that is 2.6 s. So any wait under 2.5 s serves
  the copy's old values over a link that the product is built for ([mesh-16](bugs/mesh-16-two-holes-in-the-check-at-start.md)).
