# Trying to break `MESH SENT`

Someone who had not written [the feature](what-is-sent.md) listed its promises, and checked real cells' answers against them.

| promise | how it was checked | result |
| --- | --- | --- |
| Never 1 early | Four depots and three ships in a chain. Each 1 was followed by a read of the depots, which had to show that state of the key or a later one. Some reads came after all lines were cut and the depots killed. | held |
| It stays 1; a depot's write leaves it at 1 | The same records. | held |
| A walk lists what is 0 throughout, and nothing that is 1 | A walk between two rounds of `MESH SENT`, with pages of 1, 5 and 1,000. | held, but see below |
| 1 within 5 s for each link | Orders beside backlogs in both directions, written one neighbour away from the line. | At 250 kB/s 0.6 s and 1.8 s, at 64 kB/s 2.6 s and 3.3 s. At 16 kB/s **up to 26 s**. |
| An upgrade in the dark | A ship of 0.7.0 with unsent writes and removals was killed, upgraded, rolled back and upgraded again. | **mended** |
| It answers at once | A sent set of a million beside 400,000 unsent keys. | **mended in part** |
| A script with no declared key acts as one with | 1,038 replies at seven cells: alone, by digest, under tokens, in `MULTI` and on cluster ports, with a count of what was published. | **mended** in one case |

Three runs had 10,678 writes and 415,872 answers, of which 173,844 were a 1 that was checked. The writes were to strings, counters, sets, large sets, hashes and lists, some as `MESH FINAL`, under tokens or from scripts.
The faults were cuts, thin lines, kills, splits, moves, restores and couriers both ways.

One walk in the first run missed four neighbours' keys that were 0 before and after it. That checker did not look whether they had been written again in between, and so been 1 for a moment. With that look it has not come back. It is not explained for certain.
A later reading found no way for a walk to miss a key that stays unsent. But a fetched key could then go from 0 to 1 and back with no write ([merging-3](bugs/open-merging-3-a-depots-write-takes-ticks-away.md)), which would look the same.
After that fix `convoy_stress.py` had 146 walks beside 86,000 writes, and none missed a key.

## What was mended

- **After an upgrade in the dark every key gave 0,** also one that was never written, and a walk listed 92,999 keys where 6 were unsent. The cell had no word of homes, so its journal's old removals counted too.
  It now starts from 0.7.0's note of confirmations. That note may guess about other cells' writes, so only its own are taken, and the walk lists 7.
- **A large key was scanned at each call,** for 90 ms, once unsent writes to other keys had pushed their marks out of the journal. The cell now remembers how far it has looked. The first call still scans.
  To spare that too, the list of unsent removals would have to name large keys' writes.
- **A walk opened every page of the journals.** That was a third of its time among a million keys. Each large page's floor and newest dots now stay in memory. In one pair of runs a walk of 100 keys fell from 4.5 to 3.1 ms, against 2.1 ms among a thousand.
  What is left over is one page and one section for each leaf, and colder caches.
- **A neighbour's many removals took every tick of the range away** until a home had them: [sent-1](bugs/sent-1-a-neighbours-removals-have-no-names.md).
- **In `MULTI` on a cluster port,** a script with no declared key got `MOVED` at `EXEC`, and one with a key as it was queued.

## A walk that does not grow with the store

A profile showed two parts that did. A mark has only a position, so each walk sought each key in the store, through more files the more it held. And it read each leaf's small pages again, since those had no gist in memory.

| 100 unsent keys; medians of 21 walks in ms, three runs in turn on a busy machine | 1,000 held | 1,000,000 held |
| --- | --- | --- |
| before | 2.20, 2.11, 1.93 | 3.18, 2.77, 3.11 |
| walks keep the names that they have found (an earlier series) | 1.58, 1.51, 1.47 | 1.84, 1.97, 1.65 |
| small pages have a gist too | 1.58, 1.63, 1.58 | 1.70, 1.58, 1.69 |
| the first walk, before | 1.78, 1.68, 1.66 | 2.42, 2.80, 2.97 |
| the first walk, now | 2.22, 1.66, 1.13 | 4.75, 3.74, 5.61 |

The first walk still seeks each key, and so does the first after more is homed. Among a million it was also slower than before in all three single samples, which was not traced.
A list that each write-back feeds would spare it that, at a cost to every write of a ship that nobody asks.

## What the feature costs a ship

Neither figure shows a cost above the noise. The builds are of the commit before the feature and of its author's last, on 3 cores of a very busy machine.

| | before | with it |
| --- | --- | --- |
| the ship's processor time for each of 300,000 pipelined `SET`s, in µs, three runs in turn | 18.5, 13.7, 16.6 | 15.4, 12.9, 15.1 |
| the same for `DEL` in the dark | 11.0, 10.1, 13.2 | 12.1, 9.4, 12.2 |
| bytes a second up and down on a line of 16 kB/s, over 20 s: idle | 81, 132 | 60, 107 |
| with five writes a second | 394, 194 | 372, 172 |
| down, while a backlog fills the way up | 190 | 201 |

## What was left

- At 16 kB/s the ship's and the depot's pacers each kept over 100 kB in the buffer of a relay with no delay, and the round trip was 5.7 s. A confirmation waits behind that, as every message does. Why the window grew so far was not traced.
  A guess from the code: each window has room for the queue on the way back, times 2.5 while it probes, so two that probe at once would feed each other.
- Under a token, a script with no declared key gets `CROSSSLOT` if it calls `TIME` before its first key, or has the word `random`, though the key may not depend on either. Trying it at several times would only guess, and a wrong guess counts twice.
- One that never spells `call`, as in `redis['ca'..'ll']`, is not tried for its first key.
