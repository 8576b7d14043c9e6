# seeds-13: a missing write, and ticks that go back

**Open, and not traced.** Of 20,000 seeds from 73000000 on `2150c0af`, six failed. All but 73011675 still fail on `b5e2ca8e`. None is a marked test yet: run `cellmesh-sim seeds 1 --from SEED`.

| seed | failure |
| --- | --- |
| 73000564 | In the end a depot lacks a saved write that the oracle requires. It has two depots and no ship, and its shrunk script still has restarts, a wiped disk, a failed sync and a crash. |
| 73007244, 73009243, 73009691, 73011675, 73018306 | `MESH SENT` gave 1 for a key, and later 0, with no new write. |
