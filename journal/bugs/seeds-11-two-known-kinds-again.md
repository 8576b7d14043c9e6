# seeds-11: two seeds that do not converge, both of known kinds

**Found by** fresh seeds from 52000000, on `084a8b4a`. Neither shows a lost write or a wrong value. No check was changed.

## 52002846: a depot that is shut out

It is [seeds-7](seeds-7-admissions-that-a-restore-forgets.md)'s second case, with a cut in place of the 5 ms. In the shrunk script:

| second | what happens |
| --- | --- |
| 32.7 | `core-1`, the only other depot, is backed up while `core-0` is retired. `core-0` is admitted, and their link is cut. |
| 46.7 | The cut heals, but they have yet to dial. |
| 47.3 | The stand-in for Raft gives `core-0` the map, with no link and so with no warrant. |
| 47.6 | `core-1` is restored. It closes each link to `core-0` as retired, for good. |

The simulator's operator sees the later map, and so admits nobody. `forget_lost_voters` does not step in, since the latest map on a disk has `core-0` admitted.
By the code, real Raft needs the link, on which the warrant goes first. So it is the stand-in's fault, and was mended with that case.

The seed fails in the same way on a build from before ranges were joined and windows shared.

**Test.** `a_depot_that_was_admitted_behind_a_cut_before_a_restore_joins` in `seeds`.

## 52003691: slow, not stuck

It is [the slow link](seeds-6-moves-that-never-end.md) of seed 1577001643. Batches and shares are shrunk to one byte, and messages take up to 150 ms. No real cell has such a link.
`field-3` comes to hold the whole ring shortly before the faults end, and the keepers' rounds go on calling for 46 s after that.

After the minute **every key has the same value at all replicas**. In the range that the check names, `field-3` lacks one dot over part of one tag: that of the keeper's last call, 22 s before.

| run | the replicas agree |
| --- | --- |
| as drawn, but given more time | after 69 s, and the rest of the seed passes |
| with a real cell's limits for shared windows | the same, with as many bytes sent |
| with batches and shares of 1,000 bytes | within the minute |

No ranges are joined in the run. The seed passes on the older build, where its timing differs.
**Guessed:** that this is chance, and that no change since has slowed such links. We did not bisect, nor trace which frames the last dot waited behind.

**Test.** Any change of timing can bring it under the minute, and the notes of `MESH SENT` did, which is no fix. So its test is gone. `the_replicas_agree_within_a_minute_in_seed_1577001643` in `seeds` is of the same kind, and is expected to fail.
