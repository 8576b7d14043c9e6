# Freshness from goals

This replaces the announcements, surveys and timers of [reading-ahead.md](reading-ahead.md). The overlay, and the drafts that
spare a write its merge, are as that file has them.

## Problem

0.2.0 tried to be right within seconds, so every read in a pending span fetched. When 18 of 72 ships returned, a depot's
median read went from 11 ms to 9.5 s. Yet past the 60 s that users were promised, reads went stale in silence: 82% of the
reads of small counters beside one bulk reader. Freshness rested on 4 s + 5 s < 10 s and 20 timers, and `caught_up` was a
third mechanism, which only worked for a client that asked every 2 s.

## What a cell is told

| option | outcome |
| --- | --- |
| "this span is pending", with an age | 0.2.0 with one more field. A backlog that changes links has no name, so handovers need owners, waits and reach states, which had caused most of that design's faults. On paper. |
| a tick number for each origin cell and span | Survives a handover, but every relay must also say up to which tick each span is complete, for each of 240 ships. On paper. |
| the writes themselves, as knowledge | Chosen. The test is then `covers`, any link may satisfy it, and a session's need is the same kind of value. |

A goal names only what has waited unconfirmed for 2.5 s, so a link that keeps up carries none, and an idle one stays silent.
Asking the peer at each `STRICT` read would need no such trust in silence, but the contract says that a calm read answers at once.

## Age belongs to writes, and reach to links

One timeline for the cell says when each write is due. A link only says what it can bring. A read needs the meet of the
two. That gave three rules of the contract without code of their own: a dark link drops out at once, a short gap keeps the
age, and so does a change of homes.

Ages are passed on, but capped by how long the two cells have been joined. Without the cap, a returning ship's three-day-old
writes would be due on arrival, and so would the core's at the ship. The first version capped by both ends. Its own test then
showed a new home answering from its old state for 54 s, on behalf of cells that had been linked all along. Between core cells
only the sender's absence counts now. The price is that a depot which returns waits for fetches at once, over a fast link.

A relay keeps a goal going round a cycle of links after its ship has gone dark, and reads would then be refused for ever.
Naming each write's origin would stop that, at a vector for each ship. A goal is instead split by hops, which costs nothing
since each entry is in one layer, and dies at ten.

A cell does not know how old the writes in its own knowledge are. Treating them all as due made every calm handover wait for
a round trip to the ship, on paper. So it dates its knowledge every 5 s, and takes 10 s off for that and for links upstream
that were just too quick to announce.

## Lists

| option | outcome |
| --- | --- |
| 0.2.0's survey: a scan at both ends, a sketch for removals, and marks from history four times a second | 700 lines. It compares states, so it misses an item that was added and removed, which a backlog then replays. |
| ask the journals every 5 s for what changed since the last list | Chosen. One call gives the first list and every later one, and a list that stops is only late, never wrong. |

Where a journal has forgotten removals there is no list, and first reads fetch. That is slower and still right.

An answer of "same" has the survey's blind spot. Keeping a state for every such key would make later writes merge it for nothing.
So the replica shows each frame to reading ahead before it merges, and a replayed version ends the answer.

## Large keys

Sending only the members that differ inside an answer needs a second way to find removals. Sending the key first as frames
already does that, so the limit for it came down from a 64th of memory to 256 members. Each such key cuts the knowledge, but at
most once for that many members. It also keeps the key's stored index, which a fetched state lacks.

## Sharing

Ranking a fetch by its place in its pipeline was the first plan. A reader 100 deep would then starve one 1,000 deep. Each
fetch now names its connection, and every link on the way serves the connection that has had the fewest bytes.

## `caught_up`

One look cannot tell steady writes from writes that stopped a millisecond ago. 0.2.0 solved that with a run of looks, and so
depended on the asker. It also called a link behind above 16 kB in flight, which is why a restored cell under load, with 20 kB,
never caught up (seed 2935). Now a link is caught up if it is level, or if writes are steady and neither end has had to announce
anything. For up to 1.5 s after the last write that can be too early. So such an answer also sends the open windows at once, and the
field `level` gives the exact test.

## What tests found

- The simulator's check of each read failed once in 300 seeds with backlogs: a list cleared a key by the knowledge at the key's
  start, though a sweep had stopped inside it.
- Trimming a goal by what the peer has confirmed would cut it at every key that a write had merged. A stretch is now kept whole
  if any part of it is lacking.
- The fault suite, on a starved machine with slots moving, found default reads that were stale after the minute. No single
  cause was traced, but reading the code gave five. A cell that was held up took its own silence for a dark link. A new home
  could serve before reading ahead had looked at the span, could trust a home as new as itself, and did not learn the age of
  what it was filled with. And a link whose peer was too busy to announce fell silent between two pings.
- It also found reads refused far too early. A restarted cell dated all that it had as due, which was a wrong guess: its peers
  remember the ages. And a tenure that bridged short gaps made the writes of the gap itself old.
- With a failed disk, answers that waited for the log held up the goals behind them, and the link passed for dark (simulator).
- A job that read and rewrote 40,000 keys took its home 2 cores. Two thirds were in publishing, which walked every stretch of the
  range for each write. A third of what was left went into goals over those stretches, which are now dropped first.

## Jobs that rewrite what they read

Each key that a write merges cuts the knowledge, and each write-back then raises every piece on every link. The job read and
rewrote 40,000 keys in pipelines of 1,000, behind 60 MB under another tag, at 2 Mbit/s on a busy machine.

| design | outcome |
| --- | --- |
| no limit but memory | 19,000 keys in 77 s, most pipelines refused. The home took 134 CPU-seconds, and stalled until its links counted as down. |
| cheaper publishing and goals | 16,000 keys in 52 s, and 90 CPU-seconds. |
| also send a range first once it is cut up, and fetch singly from 8,000 keys on | Chosen. All keys in 12 s, none refused, 4 CPU-seconds. |

That helps little when the backlog's bulk lies among the job's own keys. Knowledge as a base with exceptions would end the cost itself.
