# A quicker CI

**Problem.** CI took 31 minutes on 32 processors. It built the release twice, since the feature `planted` changes every crate, and linked 20 test programs with link-time optimisation. It then ran them one after another, on a quarter of the processors.

**Decision.** Tests have a profile of their own, with 16 code units and no optimisation across crates. cargo-nextest runs all but the tests of real cells across programs, the longest first. The release is linted and built once, beside them, at the lowest priority.
The tests of real cells stay under `cargo test`, since they share the processors through a semaphore in their one process.

| tried | result |
| --- | --- |
| The profile `quick`, with 256 code units and no optimisation between them | Its program has a fifth more code, and seven tests of real cells failed in the first 211, on a machine with a load of over 100. With 16 units, three of 474 failed under a like load. |
| One build of RocksDB for both profiles | Not built. It needs `ROCKSDB_LIB_DIR`, whose change makes a later plain `cargo build` compile it again. The second build is off the longest path. |
| The default faults for the short check of promises | It failed its one run, for an `OVERLOAD` beside slow links and kills. CI runs kills and cuts, and `make promises` the rest. |

Tests that spread over all processors by themselves, such as the first seeds, now meet others that do. That costs time only, since they are deterministic.

**Result,** in one run from a clean clone on 32 processors: 4:45 to build the tests, 2:26 for 2,347 tests across programs, and 10:37 for 478 tests of real cells. The release was done by then. The clients and the short checks take about 3 minutes more.
That is about 21 minutes, and the aim of 12 is missed. What is left is the tests of real cells, which mostly wait: the load was under 5 towards their end. Their semaphore is first come, first served, and counts an idle cell as a whole processor.
