# seeds-7: a restored depot shuts out one that was admitted after its backup

**Found by** the 20,000 seeds from 2100000000, on `893855c0`. Two ended with a depot that was still `Joining`. Both are of the kind of [the lost warrant](seeds-6-moves-that-never-end.md).

**2100003741: the simulator's fault, and mended.** The admitted depot was wiped, so only a ship's disk had the later map. The simulator's voters went on from that one, which real voters cannot.
They now go back to the latest map on a depot's disk. The script is in `shrunk.txt`.
On real cells the same steps left each depot showing the other as retired. `MESH ADMIT` at both mended that, and the one key was kept.

**2100015330: open.** The restore comes 5 ms after the admission. The stand-in for Raft has given the admitted depot its map by then, though they have no link, and so it has no warrant.
By the code, real Raft needs that link, on which the warrant goes first. That was not tried on real cells.

**Not chosen.** An operator who admits any depot that another shows as retired would pass the seed, and would also hide every fault of warrants. A stand-in that waits for links changes the timing of all seeds.

**Test.** `a_depot_that_was_admitted_just_before_a_restore_joins` in `seeds` is expected to fail.
