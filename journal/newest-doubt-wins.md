# The newest doubt wins

This replaces the doubts and lost words of [cheap-words.md](cheap-words.md), and mends [storm-2](bugs/storm-2-words-are-late-in-a-large-merge.md).

## Problem

In the merge of 280 cells, default reads of the tag that all ships hold waited for good, and reading ahead took 30 to 41% of all processor time. The links' test `storm::` shows the same with 108 cells in half a minute:
a restart of all, a mass return, a frozen depot, changes of homes, and each second a ship that becomes 10 to 20 s late. From 40 s after the return, every read waited.

A doubt belonged to the link that told of it. Whenever its span left that link, as in any move or change of homes, the doubt became a lost word. That was sent to every replica, and nothing that its first cell said later could end it.
It lasted while any other word was late, and among 250 cells one always is.

## Options

| option | outcome |
| --- | --- |
| One time for each range and link, with no names | It is the smallest. But in a cycle of links the oldest time comes back for ever, and a span that changes links cannot tell an ended doubt from a lost one. On paper. |
| Each depot tells all others directly how late its links are | Three links on any way. But the end of a doubt then overtakes the writes that the late word named, and gives old values. On paper. |
| Tell of every link that ends, so that a word does for 54 s | It is weaker than today where one gap follows another, and costs every ship bytes whenever any goes dark. On paper. |
| Each cell numbers its own doubts, and the highest number wins on every way (`goals/ledger.rs`) | Chosen. In the test, waits after the return fell from 4,235 of about 8,200 reads to 294. |
| Also count a lost word's gap once, and not twice | Chosen. The rest were for the frozen depot's word. None is left, but for a cell's first word after its own start. |
| Tell a field cell one digest for each range | Through a ship with two homes it would feed itself. A ship gets one report of about 65 bytes for each depot with a doubt in its ranges. |

The ways that doubts carried, the rule against echoes and the flooding of lost words are gone. The notes and tenures for restarts stay, since each answers a test of an old value. So `goals` is no shorter.

## Work that grew with the trouble

The next storm, on a machine that compilers shared, was overloaded in the dark before any word had expired. Once writes were overdue, reading ahead again took 38%. The shares below are from those two storms' profiles.
The changes landed in groups, so none has a measured gain by itself.

| cost | change |
| --- | --- |
| A ship with a backlog in one range made all its ranges slow, and that news could circle among homes. Every cell then kept fetching the hot counter. | Only a range whose writes have waited for 5 s is slow, and the news dies after ten links (`goals/backlog.rs`). |
| All that crossed a link was dated by the oldest doubt behind it. So one late ship made a whole range fall due. | Only what came over the late link is, and those dates are passed on (`goals/stragglers.rs`). |
| Each waiting read was worked out again every 25 ms, over hundreds of writers: 60% of fetches. | It rests while it lacks the same write. |
| Each link walked all dates, at 26% of words, and so did the note on disk, at 17%. | A turn walks them once for each writer. The note has one date for each stretch. |
| Any link that changed caused a whole turn. On a full machine each thread gets the same share, so words starved merges. | Words get a 250th of a processor, but at least one turn in 0.7 s. Fetches rest after a turn that had to wait. |
| Copies of small sets of spans took 3 to 4% of the machine, a third to a half of it in words. | They are lists that copies share. |

A third storm, at a load average of 900, had those changes. Reading ahead took 19% in its merge, and lost words were named in 3% of the warnings. But from 55 s on, reads waited for open doubts that were 40 to 60 s old, though hardly any cell missed its own peer's word for 38 s.
So the time went on the way. Two causes were inferred from the code and the profile:

| cause | change |
| --- | --- |
| Words had a tenth of a link's measured rate, which is low on a link that was never full. A large one held the next back for 5 s at each depot. | Between core cells they are never held back. |
| A home's turn served some 24 ships before it sent anything to the next home, and its thread had no more time to get. | A home whose turns come late tells its ships only once in a round, while they are in doubt anyway. |

In the storm of a tenth, keys that were fetched and then written cut goals into many stretches, and words again expired. Dating each stretch was 41% of their time. Dates now take such a run as one stretch.
The goals themselves are still cut up ([shortcuts-3](bugs/shortcuts-3-stranded-keys-overrun-memory.md)).

## Limit

A link that ends while its word is late may be back behind another late word, and no cell can tell. Default reads wait while the two together are over 35 s late, and no longer.
