# seeds-2: seven of 20,000 fresh seeds fail

**This is open, and no fix was attempted.** **Found by** `cellmesh-sim seeds 20000 --from 1000000` on 0.5.1, after its last change.

| seed | how it showed | what is known | on 0.5.0 |
| --- | --- | --- | --- |
| 1018779 | A stale `STRICT` read at a depot. | Shrunk, it has two isolated ships that are linked to each other, of which one is wiped and retired. Not traced. | fails alike |
| 1004555 | The same. | Not traced. | passes |
| 1009967 | A stale default read at a depot, three days into the run. | Not traced. | passes |
| 1009614 | A token's increment counts twice. | Shrunk, a ship is restored and repeats the token 9 days later. That is past a token's life, so the simulator may ask too much. | fails alike |
| 1016536 | A ship's last answer differs. | Shrunk, it is a `NOREPLICA` at a ship that has released everything, 51 s earlier. No write is missing. | fails alike |
| 1011022, 1018579 | A cell withholds a fetch. | Not traced. | pass |

Any change to the cells shifts a seed's timing, so a pass on 0.5.0 does not show that a bug is new. That release failed 2 of 8,000 other seeds, which is about the same rate.

**Test.** `seven_seeds_may_fail_for_their_known_reasons` in the simulator's `seeds`.
