# tsess-4: after a leader's death, cluster clients' writes wait for a ship's backlog

**This is open.** It costs refusals, and no data or wrong answer.

**Found by** the tester of sessions. The fix of [sessions-13](sessions-13-a-dead-leaders-last-writes.md) caused it.

**How it showed.** A ship returned at 256 kbit/s with 400 kB of one hash in its backlog, and the leader was killed. Each `HSET` of that hash on the cluster port got `BEHIND` for 20 s. Nobody had read the key.

**Cause.** A leader that takes over from a silent cell owes every backlog in reach, for writes as for reads, since it cannot know what that cell had read ahead.

**Why it is open.** No fix was built. A write that passed could fail to replace what the dead leader had shown, or reply with a lower sum or a wrong count of new fields. Those are wrong answers, and worse.
A leader would have to tell a second home which keys it has read ahead before it shows them. That is up to 200,000 names, and a round trip for each first read.
A summary of fixed size in each claim would fill up, since every default read behind a backlog fetches its key.

**Test.** `leaders::a_new_leader_takes_a_write_to_a_key_in_a_backlog_that_nobody_has_read` in `sessions`, which is expected to fail.
