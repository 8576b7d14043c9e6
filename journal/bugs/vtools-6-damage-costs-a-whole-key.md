# vtools-6: damage to one member costs all of its key's unsent writes

**Found by** testing the tools and the core ([vcore-5](vcore-5-a-salvage-drops-sound-writes.md)).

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

## Small keys and documents

That fix left out a small key, which is one row. It also lost the unsent edits of a document whose text was damaged, though another cell had that text.

**The first fix** dropped the damaged member or key, and saved what it had held as a frame, its *remnant*, to merge once a refill had brought the payload. It had a bug,
[xdisks-3](xdisks-3-a-token-runs-again-beside-its-remnant.md), and three gaps: [xdisks-1](xdisks-1-damage-costs-a-key-that-the-log-has-grown.md),
[xdisks-2](xdisks-2-damage-to-the-last-member-undoes-removals.md) and [xdisks-4](xdisks-4-a-released-range-leaves-its-remnants-behind.md). A key whose payload never came stayed one that was arriving, for good.

**Fix.** A value of 1 KiB or more is stored apart from its row, so the row is sound and names every dot. It [stays, as a version without its payload](../damage.md#a-lost-payload-is-a-version).

**Tests.** `damage::a_damaged_payload_costs_no_other_member_of_its_key` and `a_key_with_a_damaged_payload_stays_whole` in `disk`, `damaged_files::damage_to_values_that_another_cell_has_costs_no_unsent_write_and_leaves_no_home_shut` and
`damage_to_unsent_values_costs_only_those_and_brings_back_no_older_ones`.

## Blocks of tables

A damaged block of a table has no rows left to read, so it makes a hole. That cost two things, of which only the first is a limit:

- Writes whose only copy lay in the block. No store can give those back.
- Later writes to the keys in the hole, though they lay in sound tables. So one flipped bit among old rows, which the homes had, lost unsent writes.

| option | why not, or why |
| --- | --- |
| Keep the rows of the hole that later tables have | RocksDB's C interface lists no deletions, so unsent ones would still be undone. Each kept row would cut every replica's knowledge twice, for good. Not built. |
| Find those rows by the journal | It is thinned when the backlog is large, which is when it matters. Not built. |
| **Give each large table a parity, so that there is no hole** | Chosen. It saves the block's own writes too. |

A parity has a hash of each page, and the XOR of the table's stripes, of which there are up to 32 (`disk/src/parity.rs`). It takes 3.3% of a table of keys, or 132 KiB if that is more, and one more read of each new one.
Large values have none, since damage there costs only their own bytes.

**Tests.** `large_keys::a_damaged_block_of_a_large_table_is_mended_from_its_parity` in `disk`, and `parity::tests`.

**Still open.** If the parity is missing or damaged too, or two bad pages share a place in their stripes, the hole is made as before, with both costs and the uneven key above.
`large_keys::a_block_that_is_lost_with_its_parity_costs_no_write_in_a_sound_table` is expected to fail.

## The uneven key

**Still open** (known-10). `arriving::a_part_of_a_key_whose_rest_is_lost_takes_a_deadline` in `types` is expected to fail. No test shows the `OOM` of `DEL`. These were weighed, and none was built, since each turns a refusal into a wrong answer:

| way | what goes wrong if a dark neighbour or a courier file has the hole's writes after all |
| --- | --- |
| Let a deadline take all of a writer's dots up to the highest in the key | It ends members that its setter never saw. |
| Level the knowledge at `MESH ACCEPTLOSS` | That cell then has the same knowledge and other members, so the two differ for good. |
| Write the members anew under the deadline's dot | Nothing. But it undoes any cell's concurrent removal of one. |

A deadline would have to name the members that it leaves out. Expiry and its index go by dots alone.

## The rows of a hole go to a file

RocksDB's C interface reads no single table, and a scan ends at the bad block. But its repair makes a database of whatever tables it is given, less what it cannot read. So a salvage links the tables that reach into a hole into a scratch folder,
repairs that, and keeps the hole's rows. They are then [exported as a log's are](storage-6-a-bad-log-block.md#what-is-given-up-goes-to-a-file). Removals cannot be listed, and a row that the bad block had replaced may show.
It is skipped on a disk with no room for two stores. Test: `given_up::those_in_a_sound_table_…` in `cells`.

**Tried: writing those rows back at the start,** as new writes ([the prototype](../alternatives/rewriting-sound-rows.patch), in the test). It gives back the later writes if the bad block is of the older table.
With the block in the later table, 7 of the 16 rows that it wrote were values which that block had replaced. As new writes they would win at every replica, also at those that have the right value.
The repair does not say which table a row came from. One that kept only rows of later tables would still undo a removal that another cell has made since. So the rows stay in the file.
