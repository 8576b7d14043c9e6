# Timing 0.8.0

[The manual](../docs/performance.md) has the figures and their commands. This says how they were taken, and what did not go well.

Each series had a fresh virtual machine with 32 processors (AMD EPYC) and one disk. Both builds were `cargo build --release --locked -p cellmesh`, and took turns three times, the older first.

| series | 0.8.0 was | in each run | seconds that the processors waited for the host, summed: older; 0.8.0 |
| --- | --- | --- | --- |
| beside 0.7.0, `3c2372df` | `6a66f77c` | the drill; the five lossy returns side by side; an uncapped return beside a move | 3, 2, 28; 1, 1, 2, in runs of 210 s |
| beside the baseline, `814efb0` | `4311ccca` | the drill. For 0.8.0 then Valkey, the relief mix and a move, one at a time, and four uncapped loads at once | 26, 13, 0 in runs of 26 s; 436, 119, 11 in runs of 350 s |
| beside 0.7.0 again, both with `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16` | `abd981d8` | the relief mix; a return of mixed types beside a cold move | 7, 1, 7; 15, 30, 1, in runs of 70 s |

The second machine was the noisier, so its absolute rates beside Valkey do not compare with [those of 0.6.0](figures-of-0.6.0-and-0.7.0.md#one-cell-beside-valkey).
The ratio has fallen from 0.78 and 0.88 to 0.75 and 0.72. That of 0.7.0, which brought the second sync, was never taken.

## The baseline's own drill

It gave 3.40, 3.70 and 3.88 s, which would make 0.8.0 twice as quick. But its floor is 1.33 s, and today's is 0.98, so the two drills do not send the same.
Under today's drill the baseline's cells take 1.95, 2.08 and 1.99 s, and 0.8.0 gains about a tenth. The baseline's calm writes have the lower p99 in every pair.

## Four loads on one disk

Four uncapped loads ran at once with 0.8.0, each on 8 processors. 0.7.0 did not run beside them.

| load | rate | CPU seconds a GB | p99 of clients' writes, in ms |
| --- | --- | --- | --- |
| return of 2 GB of documents, cold | unknown, unknown, 105 MB/s | 29 | 10,743, 6,141, 6,035 |
| return of 520 MB of mixed types | 45, 53, 56 MB/s | 102, 88, 82 | 7,503, 6,350, 6,167 |
| return of 200,000 edits | unknown, unknown, 130,000 a second | | 41, 87, 29 |
| move of 2 GB of documents, cold | 104, 149, 152 MB/s | 18, 13, 13 | 9,227, 5,775, 5,551 |

The four unknown runs had merged, and were stopped by our time limit during their check of every value, before they printed a rate. The other eight found no wrong value and no failed request.
A writer sends one request at a time, due every 10 ms, and its wait counts from then. So a sync of over 10 ms adds up to seconds.
Three separate clusters were slow alike, which points to the disk.

So the third series put 0.7.0 beside two of them. In the quiet runs the rates are the same, and both builds miss the aim for the p99 by far.
But 0.8.0's p99 was the higher in four pairs of six, and in three of three for the relief mix. The host withheld more from it in two runs, and less in the third. The cause is not known.
The third series has fewer optimisations across the program, so its costs are a little high for both.

## The release's checks

| check | commit | result |
| --- | --- | --- |
| Folders, backups and courier files of all nine releases | `af19b0f2`, which wrote those of 0.8.0 | All open whole. |
| `cargo install --locked --git` | the same | It took 67 minutes of processor time. |
| `drill --upgrade-to` from 0.7.0, with that program | the same | Passed, with no refusal. |
| The two tests of `last_release` | the same | Passed. |
| The tutorial, and the README's trial cluster | the same | The tutorial's replies were as printed. The README's `GET` gave nil when it was pasted at once, so a `WAIT` now comes first. |

## The size of the code

Without tests, benchmarks and examples, `crates/core` and `crates/runtime` had 146,599 lines of Rust in 0.7.0, and have 167,225. About 4,500 were deleted or replaced.
Two mechanisms went whole: what only linked with 0.6, at 317 lines, and forwarding's `exposure`, at 201, which [floors](floors-for-keys.md) replaced.
The streams' `may_annex` is always true in a cell. It stays, since tests turn it off to make the groups that 0.6 stored.
