# An export gave a deadline to writes that had none

**Found** by the tester of the tools.

**How it showed.** A depot ran `EXPIRE` while a dark ship added members and increments. After the deadline the source had the ship's writes, and
every copy that an export had made had nothing. Importing the file into the source lost them there too.

**Cause.** `KEY.READ` gave the key's `TTL`, which is the first time at which any of it ends, and the export put that on every row.

**Fix.** `KEY.READ … WITHENDS` also says when the last of each value ends, by expiring a copy of its unit at each of the key's times. A value that had
lost, and shows afterwards, does not count, or a `SET … EX` would become permanent. An import keeps the longest life of a key's rows, as before. It now
lifts a deadline before it writes an endless row, so that the deadline cannot pass between the two.

The feed lists such a key only when its ended part is deleted, which waits for dark cells. So the cursor of `export --since` names the keys that end in
parts, and each export has them until they no longer do.

**Tests.** The types' `last_ends`, `transfer::an_export_gives_no_deadline_to_a_write_that_outlives_it` and
`transfer::exports_of_what_changed_follow_a_key_that_ends_in_parts_while_a_holder_is_dark`.

**Cost.** `export` needs a cell of this release. It copies each member of a key that has a deadline once more. Cursors grow by the names of such keys.

**Still open.** A copy that one import has made keeps the part that ends at the source: the old members, and the counter's old amount. That is
less harm than the loss, and the export says so. No sequence of commands at one cell can make such a key, since `EXPIRE` covers all that the cell
shows, and a later write gets that time. `transfer::known_bug_an_import_keeps_all_of_a_key_until_its_last_end` shows it.

**An attempt, built and not kept.** A new form of `PERSIST` took just its own transaction out from under the key's deadline, with no new format. The import wrote a collection's rows with an end first, and then each endless row in such a transaction.
It was run on a depot and two ships past a real deadline, after two imports of one file. The set then had only its new member, and one of 6,000 members had the right 3,000.
The counter stayed at 105 for 100, and a member whose end was the earlier of two stayed. Mending those, and documents, takes rows that split a value into its writes, and a deadline for each write.
So it closed only a part of the bug, for a new command in a release that only mends.
