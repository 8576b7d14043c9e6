# tlast-3: a restarted lone depot misses an old backlog

**Open. Found by** the tester of the last fixes.

**How it shows.** One depot has two ships on one range, and one of them has a backlog that is over 60 s old. After the depot restarts, default reads lack that backlog for about 2 s after its link is up.
At the depot that showed in 9 of 24 restarts, and in none of 20 before the fixes of [restarts-1](restarts-1-no-minute-after-a-short-blackout.md) and [merges-11](merges-11-strict-beside-a-silent-link.md).
The second ship's stale reads are older. It does not show with one ship, or with two homes.

**Cause.** Not traced. Small samples point to those two fixes, or one that came with them.

**Fix.** None tried. There is no test.
