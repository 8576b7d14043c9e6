# A small item's dot weighs nearly as much as its floor

## Problem

A backlog of small items only took 2.19 times the floor's bytes, against an aim of 1.2. The guess was that dots, times and
runs made up the excess.

## Where the bytes went

The batches of one upload in `cellmesh drill --small-items --keys 200000` were recorded and encoded again, one zstd stream
for each column. It had 172,000 versions in 90,000 keys, and a floor of about 535 kB.

| kB | before | after | about the least possible |
| --- | --- | --- | --- |
| dots | 438 | 438 | 410 |
| times | 53 | 53 | |
| keys | 169 | 169 | 120 |
| names of members and fields | 191 | 107 | 75 |
| counts, parts' names, writers, payloads' lengths | 169 | 86 | 50 |
| payloads | 327 | 284 | 250 |
| all in one stream | 1,336 | 1,146 | 960 |

So the guess was half right. Names and lengths cost as much as dots, because they are too short for zstd: a match costs two
or three bytes, and a column that mixes lengths with counts blurs both.

## Options

- **A list of recent values**, which is what we have. A name, or a part's name with its writer and payload length, is its
  rank among the last 255. Leading zeros of a short payload go in that form too, which leaves a run with one byte. It saves
  14% on uploads and on downloads (1,941 to 1,674 kB), and holds at most 70 kB for each end of a stream.
- **Stronger zstd.** Level 9 saves 1% more, and level 19 nothing. The columns are close to noise by then.
- **A dictionary for each batch** was not built. A batch of 9 kB would spend 0.6 kB on its 192 names.
- **An arithmetic coder with contexts** could approach the last column, for several times the CPU. Not built.
- **Items in order of dot** make dots nearly free and keys dear by the same amount. Which write came when is
  log2(n!) bits either way.

## Why 1.2 is out of reach

The floor is 3.1 bytes an item here, and a dot among 550,000 has 2.4 bytes of entropy. A perfect coder would end at 1.8.
Only fewer distinct dots would help, and each way to get them breaks the merge rule. None was built.

| design | what goes wrong |
| --- | --- |
| The receiver gives a frame's items one dot, its `upto` | The copies of a version then differ by route. A cell that got the true dot, by courier or from a neighbour, removes it with knowledge that does not cover the coarse one, and the item comes back. Sketches differ too. |
| Before it sends, the writer renumbers what nobody has seen, in key order | It cannot know that. A copy of its folder has the old dots. Once that copy is restored, its removals miss the new ones. It also rewrites the whole backlog on disk. |
| A dark cell keeps one dot open for all its writes | A copy made meanwhile covers that dot with only some of its items, so the later ones count as removed. |

A dot also names a run, an array element and a stored payload, and is what a session waits for.

Finding removals adds 11% to this upload. A fifth of the 25,000 old items had been removed, at 12 bytes a symbol, where the
floor has a name that compresses to about one.

Items that are written in the order of their keys have small steps between dots, and do not pay this.
