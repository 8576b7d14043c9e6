# vtools-6: damage to one member costs all of its key's unsent writes

**Found by** the testers of the tools and of the core ([vcore-5](vcore-5-a-salvage-drops-sound-writes.md)).

**How it showed.** One bit of an old field of a hash flipped at a dark ship. Its 2,000 unsent fields, in sound files, were lost.

**Cause.** A salvage dropped whole positions.

**Fix.** What a salvage drops, a *hole*, may begin and end between two members of a large key. The cell forgets its knowledge of just the hole, so other replicas refill it and remove nothing.
The log can only drop positions, so the holes go to the store in one batch, which is flushed before their note is deleted. The older note of positions is still written, so 0.5.0 would drop those whole.

**Tests.** `large_keys::` in `disk` lost all 5,500 members without the fix. `bad_disks::damaged_members_cost_a_dark_cell_no_other_write_to_their_key` follows a ship's return.

**The fix had a bug**, which a trial on real cells showed. A token whose write lay in the hole got its saved reply, since the cell had that write's dot for the rest of the key. Such a repeat now
gets `UNCERTAIN`. So does one whose write survived in that key, since a receipt names no members.

**Cost.** No replica will ever have the dark cell's dots for the hole, so the key stays one that is arriving, as after a disk that is lost in mid-merge. In trials, reads behind a backlog, `WAIT`, `COPY`, `DEL`,
`EXPIRE` and `PERSIST` answered as for a sound key, but an expired key was not freed. [Storage](../../docs/storage.md#bad-disks) lists what else follows. Raising the knowledge after the refill would end that, but would
claim lost writes, and so remove them at a dark neighbour that has them.

**Still open: a small key goes whole.** It is one row, of at most 32 members. Keeping its sound units was not built: a string's deadline is a unit too, so a lost `SET … EX` would leave its
deadline on the older value that comes back. `damage::a_damaged_payload_costs_no_other_member_of_its_key` in `disk` is expected to fail.
