# Squeezing a payload once, and reading it only for commands

**Problem.** A return of documents cost 69 CPU seconds a GB over a ship and three homes, where its parts add up to 4. Each byte was compressed six times and decompressed four times, and was logged and copied at full size.
Merging an edit of 29 bytes read the whole document at each home. A sweep read one payload after the other, so a store that was not in memory gave 30 MB/s from a disk that gives 1,000.

**Decision.** A payload of 1 to 512 KiB is *squeezed* by LZ4 where it first needs to be: by its writer's store, or by the first fast link or receiver. It keeps that form in frames, logs, history and stores.
The cache expands it when a command opens the key. A merge goes by dots, so it leaves stored payloads *unread*. Sweeps and merges ask for their rows in batches, on a standing pool of threads while those wait for the disk.

| option | result |
| --- | --- |
| LZ4 on each value (chosen) | It halves a 5 kB document in 14 µs, and expands it in 2.6. The store paid both already, so no command is slower. |
| zstd with a dictionary | 3.6 times smaller, but 39 µs a write and 12 µs an uncached read. Each dictionary must reach every replica, backup and courier file before its values, and outlive them. Not built. |
| Squeeze in the command | That adds 14 µs under the key's lock, also for a value that is replaced before it is stored or sent. |
| A type of its own for payloads | It would be safe by construction, but make each version a third larger. A squeezed payload names its dot instead, as a stand-in does. |

A link that is full, or whose bytes may be billed, expands payloads and compresses whole batches as before, since that gives 3.8 or more where LZ4 gives 2. So a fast link with room carries up to twice the bytes that it did.
zstd's level -30, which such links used, is gone: it took half the time of level 1 for a ratio of 1.5.

**Gain by itself.** One run each of a ship's return to three homes on five shared cores, with `--memory 256MiB`.

| backlog | CPU seconds a GB, before | after | disk bytes for each byte at a home |
| --- | --- | --- | --- |
| 500 MB of new documents | 69 | 36 | 2.8 → 1.8 |
| 208 MB of the relief mix | 167 and 237 | 130 | 3.7 → 2.6 |

**Tests.** `model::squeezed_and_unread_payloads_equal_the_model` in `replica` has merges that move, split and log such payloads, with crashes. The random faults of links carry them too.
