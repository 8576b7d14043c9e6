# Baseline

Commit `814efb0` is the first on which `cellmesh drill` passes: load, blackout, splits and moves, return, merge, and a
check of every key at every replica. Later timings of the main job compare against it.

    git worktree add ../baseline 814efb0
    (cd ../baseline && cargo build --release && target/release/cellmesh drill --json)

Its first run, on a 32-core machine that was busy with builds: 11 s in all, no wrong answer, merge time 2.99 s against
a floor of 1.33 s, and link bytes 1.04 times the floor's.
