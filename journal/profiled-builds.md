# Releases are built with a profile

**Problem.** Forwarding is half of a request's cost and has no hot spot, so tuning by hand gained nothing. Code that is spread so thin is what a compiler's layout helps.

| option | cost of a request, over a plain release's | outcome |
| --- | --- | --- |
| a profile of the mix, for our crates alone | 0.93 at 60,000 a second, 0.86 flat out | The first trial. |
| **a profile of many loads, for all crates** | 0.74, 0.83 and 0.97 flat out, on a crowded machine | Chosen. |
| fat link-time optimisation as well | no gain | It links for 13 minutes. |
| BOLT | not measured | It fails on one of our symbols. |
| a profile that is kept in the repository | | It is megabytes, and goes stale with each change and each compiler. |

The compiler makes code that never ran small and slow. So `scripts/train.py` runs two drills, the mix at two rates and through both ports, and every kind of command, small and large.
The flags go to all crates, since TLS and the sockets' code are as warm as ours. That builds RocksDB twice, which a release can afford.

- A process writes its counts only when it ends by itself, and the drill killed its cells. It now stops them if their folders are kept.
- The load is the same program, and its counts would raise the bar for what is hot. They are deleted.
- A program for another kind of machine cannot be trained here, and `cargo install` trains nothing. Both work as before.

**Not tried:** `llvm-profdata` from `rustup`. One of the same LLVM from elsewhere was used.
