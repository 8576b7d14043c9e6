# seeds-7: a restored depot shuts out one that was admitted after its backup

**Found by** the 20,000 seeds from 2100000000, on `893855c0`. Two ended with a depot that was still `Joining`. Both are of the kind of [the lost warrant](seeds-6-moves-that-never-end.md).

**2100003741: the simulator's fault, and mended.** The admitted depot was wiped, so only a ship's disk had the later map. The simulator's voters went on from that one, which real voters cannot.
They now go back to the latest map on a depot's disk. The script is in `shrunk.txt`.
On real cells the same steps left each depot showing the other as retired. `MESH ADMIT` at both mended that, and the one key was kept.

**2100015330: the simulator's fault too, and mended.** The restore comes 5 ms after the admission. The stand-in for Raft had given the admitted depot its map by then, though they had no link, and so it had no warrant.
Real Raft needs that link. Without it the admission is on one disk alone, and goes with that disk as any other change would: the fleet shows the depot as retired, and `MESH ADMIT` is sent again.
The stand-in now tells no voter of its own admission while another depot knows of it, so that the map comes over their link. The simulator's operator then sees what a real one does. Only runs with such an admission change their timing.

**What is left.** On real cells Raft and the warrant take different lanes of the link. A restore between the two, or a crash before the warrant is saved, would leave the map without it. The fleet would show the same, and the same command would mend it. That was not tried.

**Not chosen.** An operator who admits any depot that another shows as retired would pass the seed, and would also hide every fault of warrants.

**Test.** `a_depot_that_was_admitted_just_before_a_restore_joins` in `seeds`.
