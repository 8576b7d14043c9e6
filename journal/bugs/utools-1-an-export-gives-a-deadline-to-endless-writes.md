# An export gave a deadline to writes that had none

**Found** by testing the tools.

**How it showed.** A depot ran `EXPIRE` while a dark ship added members and increments. After the deadline the source had the ship's writes, and
every copy that an export had made had nothing. Importing the file into the source lost them there too.

**Cause.** `KEY.READ` gave the key's `TTL`, which is the first time at which any of it ends, and the export put that on every row.

**Fix.** `KEY.READ … WITHENDS` also says when the last of each value ends, by expiring a copy of its unit at each of the key's times. A value that had
lost, and shows afterwards, does not count, or a `SET … EX` would become permanent. An import
lifts a deadline before it writes an endless row, so that the deadline cannot pass between the two.

The feed lists such a key only when its ended part is deleted, which waits for dark cells. So the cursor of `export --since` names the keys that end in
parts, and each export has them until they no longer do.

**Tests.** The types' `last_ends`, `transfer::an_export_gives_no_deadline_to_a_write_that_outlives_it` and
`transfer::exports_of_what_changed_follow_a_key_that_ends_in_parts_while_a_holder_is_dark`.

**Cost.** `export` needs a cell of this release. It copies each member of a key that has a deadline once more. Cursors grow by the names of such keys.

**The rest: an import kept what was to end sooner.** Up to 0.5.1 it gave a key the last end of its rows. No sequence of commands at one cell could do better, since `EXPIRE` covers all that the cell shows.

- A collection whose rows have different ends now goes by `KEY.ADD`, which writes each end's members [under a dot of their own](vclients-2-rename-ends-writes-early.md). The first reading of the file finds those keys, so the order of the rows does not matter.
  Each call leaves one claim for each end, so a batch's rows of one key share a call.
- One value that ends in parts fits no row. `KEY.READ` says which those are. The export leaves out just those values, writes the rest, names their keys and fails. `--keep-expiring-parts` has them as before.
  An export with `--since` keeps them too, since a copy that follows is put right once they have ended.

A collection whose deadline changed between two pages of its export now keeps both ends, where it got the later. Each is one that its members had.

`transfer::an_export_names_the_values_that_end_in_parts_and_saves_all_else_to_be_imported_exactly` and `transfer::imported_members_end_each_at_its_own_time_at_every_cell_however_often_they_are_imported` fail without that.

**An attempt, built and not kept.** A new form of `PERSIST` took just its own transaction out from under the key's deadline, with no new format. The import wrote a collection's rows with an end first, and then each endless row in such a transaction.
It was run on a depot and two ships past a real deadline, after two imports of one file. The set then had only its new member, and one of 6,000 members had the right 3,000.
The counter stayed at 105 for 100, and a member whose end was the earlier of two stayed. Mending those, and documents, takes rows that split a value into its writes, and a deadline for each write.
So it closed only a part of the bug, for a new command in a release that only mends.
