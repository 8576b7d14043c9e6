# tsess-4: after a leader's death, cluster clients' writes wait for a ship's backlog

**This is open.** It costs refusals, and no data or wrong answer.

**Found by** testing sessions. The fix of [sessions-13](sessions-13-a-dead-leaders-last-writes.md) caused it.

**How it showed.** A ship returned at 256 kbit/s with 400 kB of one hash in its backlog, and the leader was killed. Each `HSET` of that hash on the cluster port got `BEHIND` for 20 s. Nobody had read the key.

**Cause.** A leader that takes over from a silent cell owes every backlog in reach, for writes as for reads, since it cannot know what that cell had read ahead.

**Tried.** Writes were let past that debt, one command at a time, in case some kind did not depend on it. `HSET` in the test below then passed. But with a dead leader that had shown a counter at 10, each of the three that were tried answered wrongly:

| write | gave | due |
| --- | --- | --- |
| `INCR` | 1 | 11 |
| `DEL`, then `GET` | 0, then 10 | 1, then nil |
| `SET` to 5, then `GET` | 15 | 5 |

So not even a plain overwrite can pass. `leaders::a_new_leaders_writes_follow_what_a_dead_one_had_read_ahead_of_a_backlog` now holds those three.

**Why the new leader cannot mend it alone.** All that it has heard is the same whether or not the dead one showed the key. In one case an answer without the key is wrong, so it must wait in both.

**What is left is a redesign, which was not built.** A leader would have to tell a second home of each key before it shows anything that only it has, read ahead or merged. That is up to 200,000 names, a new message, and a round trip for each first read.
It could not give that wait up after 0.4 s, as it does for writes, or the wrong answers above would return. A summary of fixed size in each claim would fill up, since every default read behind a backlog fetches its key.

**Test.** `leaders::a_new_leader_takes_a_write_to_a_key_in_a_backlog_that_nobody_has_read` in `sessions`, which is expected to fail.
