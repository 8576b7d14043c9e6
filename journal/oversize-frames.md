# Oversize frames cross apart, as a difference from what the receiver has

## Problem

A unit is never cut, so one batch could be as large as a value. Three faults followed, each shown on real cells.

- A 2 MB value on a 2 Mbit/s link that dropped every 6 s never arrived, and nor did the 1,000 small keys behind it.
- A receiver had to allow batches of 2 GiB, so 66 kB of compressed zeros took a cell with 256 MiB to 2 GiB.
- A one-byte `APPEND` sent the whole string again.

## Options

| option | verdict |
| --- | --- |
| Cut a unit between its parts | A frame could carry an edit without its text, and a string is one part anyway. |
| Resume a batch at a byte offset | The next link builds another batch: its vectors, its zstd stream and often the unit have changed. Small writes would still wait. |
| Send each large payload by its dot, ahead of its frame | It does nothing for a document of 100,000 small edits, nor for a huge member, which is a name. |
| Content-defined chunks, fetched by hash | It works, but the list of hashes crosses on every attempt, even when the receiver has nothing. An edit costs two or three chunks where rsync's method costs one block. |
| The frame's own bytes, as an rsync difference from a basis at the receiver | Chosen. What arrived before a cut and the receiver's old version are both just a basis, so resuming and differences are one mechanism. It also resumes a document that was edited between two spells, and from another home. |

## Letting small writes pass

The merge rule needs order only at one place. So the key's position is cut out of its frame, and is neither swept nor followed
until the last piece has left. It is then started like any span that the peer has just asked for. Keeping the later frames of that
position in a queue behind it was the first idea; starting anew needs no new state, and sends only the last of many rewrites.

Pieces count as batches with no frames. That gave them credit, pacing, the rate limit and the link's compressor with no new code.

The cut is at the position and not at the unit, so that a value and its deadline arrive together, and no border holds a key.
A set of huge members is still cut inside, and its borders used to be whole member names. They are now the shortest name between two.

## The limit is fixed

A limit of half a second of the link's measured rate was planned. That rate is the best burst, so a shaper can make it far too
high, which is the very case that must not fail. And too low a limit lets the 16 offers in flight cap the rate, which then lowers the
limit further. So it is 128 KiB on field links, 2.6 s at 400 kbit/s, and 512 KiB between core cells.

## Memory

Pieces go to files with no name, so sixty ships with a 100 MB value each take no memory until a value is whole, and whole ones take turns.
Those files do not outlive the process: a restart of the receiver loses what had arrived. Named files would need a rule for backups
and for leftovers.

A whole frame must still be in memory to be merged. Refusing all that is over half of `--memory` would keep the budget, but a small ship
would then never get a value that a depot had saved. So a cell takes up to its `--memory` or the largest request, whichever is more. Beyond that
the key alone was left out, until [that limit went too](large-commands.md).

## What went wrong

The simulator shrinks batches to one byte, and pieces followed. A 200-byte frame then took a round trip for each byte and missed the
60 s. Pieces now go by the oversize limit alone.

## Result

| 2 Mbit/s, cut every 6 s | before | after |
| --- | --- | --- |
| 2 MB and 1,000 small keys | nothing in 10 spells | all in 2 spells, 1.0 times the value's bytes |

## Many small items

At half the peak among 280 cells, the stock tag's homes sent about a third of their calm windows in pieces, going by their profiles. That tag has only counters. Each item weighs 96 bytes more than it holds, so 1,200 changed or removed shares made a counter oversize,
though they take a few kilobytes on a link. Such a key then trailed the rest of its tag, and its link counted as having a backlog. Beyond the first 64, small items and removals now count for an eighth. The cause is inferred, and the gain is not measured.
