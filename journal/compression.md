# One zstd stream for each link, and no dictionary

## Problem

The floor is zstd level 3 over blocks of 1 MB. A slow link needs batches of 50 kB or less, so that a cut loses little and
progress is durable, and a calm link sends one document at a time.

## Options

Bytes over the floor's, for 800 of the drill's 5 KB documents, from `alternatives/trained-dictionaries.rs`. The dictionary
was trained on 224 others.

| | each batch alone | alone, with a dictionary | one stream | stream, with a dictionary |
| --- | --- | --- | --- | --- |
| 1 document a batch | 1.265 | 1.028 | 1.062 | 1.047 |
| 10 documents a batch | 1.049 | 1.004 | 1.013 | 1.015 |

A dictionary beats the stream by 1 to 3%. It has to be trained, versioned and sent (19 kB, or ten documents), and it goes
stale as data changes. The stream needs none of that, and also matches the repeated names and runs of hot counters. It
costs about 3 MB for each direction, so it opens only for a batch of 400 bytes or more, and closes after 10 idle seconds.

The first run of this comparison showed the stream *beating* the floor by 5%. The sample held each document six times.

## Level

| level | bytes over the floor's | MB/s on one busy core |
| --- | --- | --- |
| -30 | 2.69 | 579 |
| 1 | 1.01 | 331 |
| 3 | 1.00 | 249 |
| 7 | 0.98 | 63 |
| 12 | 0.92 | 18 |

Slow links used level 7 until this table showed that it buys 2% for four times the CPU, at the moment when a home has
sixty such links. Level 1 costs only 1% on these documents, so a link that is not full drops to it. On loopback zstd took 60% of the sender's time, and going lighter while the link is not full raised the
merge from 106 to 195 MB/s on a busy machine. The level goes by bytes that really left: the network's measured rate is its
best burst, and a shaper that lets a burst through would have had a billed link sent nearly uncompressed.

## Small items

Dots and times are not in the floor, and for a counter they are as large as the data. Keys go in byte order so that they
share prefixes, which makes their dots random; the low byte of each gets a column of its own, so that its noise does not
spoil the others' statistics. Times go in order of dot, where they differ by a byte or less.
