# sessions-9: a write to a held key is refused for time that a link used up

From the list of known bugs.

**How it showed.** A held write stood behind a forwarded command of its pipeline. When that was given up it had no time left, and any moment's wait for the disk refused it with `BEHIND`.

**Cause.** Three things kept it from starting. Any change of the table held up all commands until the forwarded ones had ended. A held token joined a batch of forwarded ones. And a forwarded read may wait for its window.

**Fix.** A connection now takes a new table at once, but for the ranges that have become local, and only commands on those wait. A held token runs by itself. A write that does stand behind a link until the
end gets the last 40 ms before 2.9 s for the disk. A longer wait for the disk at that moment still refuses it, since a later reply would make go-redis send the pipeline again.

**Behind tokens.** Forwarded `MESH ONCE` writes ran as one task, and no later command started until they had ended. Data commands on the cell's own keys now pass them, with or without a token, and only their replies wait.
If the tokens' time then runs out, each gets `UNCERTAIN`, also one that had not left.

**Open.** A store that is behind no longer holds up a small write ([guards-15](guards-15-a-held-write-is-too-far-behind.md)), but a log that is behind does. So there remains that last refusal, for a write behind a listing, behind a forwarded command that is itself held up, or in a `MULTI` behind a token. It is truthful, and needs a disk that is behind just when a link has used up a small pipeline's time.
redis-py, ioredis and node-redis get a new wait with each reply, and never meet it. Any other client may be a go-redis that does not name itself, where waiting on would turn the refusal into a write that counts twice.
Passing a command that has yet to start needs a queue of such commands. Passing a listing needs its held ranges walked first, or it would show the write. Neither was built.

**Tried, and failed: end the listing sooner.** It ended at 2.6 s by its own clock, without the 250 ms for late answers. That left the write 290 ms, and the test passed. But a disk that was behind for 350 ms still refused the write,
and a `KEYS` whose answer came after 2.7 s got `BEHIND` beside a sound disk, where it had succeeded. That trades a rare refusal for a likelier one, so it was taken out. Any other division of the 2.9 s does the same: when the cell must choose,
it cannot know whether the listing's answer or the disk's stall comes next.

**Narrowed: only for a held write.** If one has yet to start 2.65 s after the clock began, the connection gives up all its waits for links, whatever commands those are. The write then has 200 ms for the disk.
Before, it started after the last alarm, so even its own sync came too late. Pipelines with no such write keep their time for late answers.

**Tests.** `held_behind_links::` in the `sessions` tests. `…_behind_a_listing_outwaits_…` and `…_has_time_for_its_sync` fail without that. `a_held_write_passes_a_listing_that_waits_for_a_link` is expected to fail.

**Cost.** Each connection copies the table when that changes. A pipeline that alternates forwarded and held tokens makes a round trip for each run of forwarded ones.
