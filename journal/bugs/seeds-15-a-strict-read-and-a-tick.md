# seeds-15: a stale STRICT read, and a tick that goes back

**Open, and not traced.** Two of 9500 fresh seeds, from 76000000, failed on `b0f4ab87`. Neither has a marked test.

| seed | what the oracle found |
| --- | --- |
| 76008643 | A `STRICT` read at a field cell lacked an increment that it had to show. |
| 76002059 | `MESH SENT` at a field cell went from 1 back to 0, with no new write. [seeds-13](seeds-13-a-missing-write-and-ticks-that-go-back.md) ended four such seeds. |

    cellmesh-sim seeds 1 --from 76008643

Any change to the code shifts a run's timing, so repeat them on that commit.
