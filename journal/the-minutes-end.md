# The minute's end

## Problem

All of a backlog falls due at once, 54 s after a return. In a model of one region of the storm, 17% of the ships' reads then waited for the link. And among 280 cells that were short of processors,
fetches took 41% of the ships' time and 13% of the depots', and words 22% of the depots', with no backlog at all.

| cause | how it showed | change |
| --- | --- | --- |
| A read in a range that only trails left a wish, which was held against 50 dates of 240 writers twice a second. | 85% of the ships' samples in reading ahead | What will soon be due is worked out once for each stretch. A read that finds nothing there looks at nothing else, and leaves no wish. |
| A word had a date for each half second of its lateness. | Dates were three quarters of the depots' words. | Beyond four, dates within 2.5 s become the earliest of them. |
| Only keys of up to 512 bytes were fetched before their reads, and a key was renewed only by a read. | The model's waits | A key that was read is followed for ten minutes, and keys that several cells write are named too. |
| Every key that was read was fetched again each 18 s, changed or not. | The model's bytes | A key that a list clears is left alone. |
| Background fetches had an even twentieth of the link, and were charged half their size whatever they took. | By the code | They are charged what they take, and may spend a 4% share ahead. |
| On a busy machine all fetches rested up to 0.2 s a turn, also those that reads waited for. | By the code | Those pause for 60 ms at most. The others rest for up to 1 s. |

## Result

The model is `storm::region` in the links' tests, here with 2,000 new documents a ship and frames at 50 kB/s. It is deterministic. The changes were measured together, so none has a gain by itself.

| six ships, from 50 to 140 s | before | after |
| --- | --- | --- |
| reads that waited, of 14,700 | 615 | 5 |
| bytes a second to a ship for reading ahead | 7,000 | 2,600 |
| the same in the first 50 s | 7,900 | 13,500 |

Among the 280 cells, all of reading ahead then took 1.5% of the processor time while slots moved, against 41%. The second run had a quieter machine, so its links trailed less.

## On real cells

The model had one home and no cost of time. [One region of the storm](figures-before-0.6.0.md#a-region-in-a-long-merge) still refused 38 reads, from 54 to 80 s. A trace of every fetch showed why.

| cause | change |
| --- | --- |
| A home made a page of each ship's list in one turn, which took 1.2 s. An awaited answer needed two turns. | A turn makes one page at most. |
| A home listed a key when a ship's list marked it, and again when its frame arrived. | It lists no write twice. |
| Each ship's fetch made the home ask all five others again, so the uplinks' shares went on hot keys. | A background fetch does with what the home has heard in the last 16 s. |
| Bytes were paid for at a new link's low rate, or at that of a link which had yielded its line. | The debt is in bytes, and a ship goes by its best link. |

| each is one run | refused | one ship's reads that waited, by 90 s |
| --- | --- | --- |
| with only the last of those changes | 28 | 143 |
| with all four | 0 | 169 |
| also with first fetches 38 s ahead, and rests of three times a turn in place of ten | 0 | 2 |

## At full size

Once the homes of a key with 240 writers ran short of processors, reading ahead took 30% of their time, against under 1% in calm. In another run, words filled their thread on all 40 depots, and never caught up.
Both costs grew with lateness.

| cause | change |
| --- | --- |
| Each read joined or searched every step that had fallen due since the last turn of words. | A stretch joins them once a tick. |
| Each read of a fetched counter copied its 240 parts three times. | It copies them once. |
| Dating searched all 108 steps of every range for each writer: 64% of that thread. | See below. |

The first two have no measured gain. For the third, a loop dated 200 ranges of 240 writers for 39 links. A turn should fit well into a tick of 500 ms.

| each on top of the last | ms a turn |
| --- | --- |
| before | 690 |
| each step is walked once for all writers | 230 |
| a large schedule has steps of 2 s, so dates are up to 1.5 s early | 75 |
| writes that the peer was told of are passed over | 47 |

A word that names no write still leaves in the same turn as those that do, so a slow turn makes all late.

## Not chosen

| option | why not |
| --- | --- |
| Send the keys that are read as frames, and let windows keep them current. | Each cuts the knowledge at every replica. On paper. |
| Sweep all names and dots first, and large payloads afterwards. | Knowledge would be level within a minute. But it would no longer say what is on a second disk, which moves and `WAIT` rest on. On paper. |
| Give all stretches that touch one date. | Tried. What a ship had sent before a long gap made the rest of its backlog due at once. |
