# An export lacked a ship's writes, and said nothing, if its link dropped meanwhile

**Found** by testing the tools.

**How it showed.** A ship returned with a backlog, and its link dropped for 5 s while an export waited for that. The file had old values for up to 310 of its 2,000
keys. The ship was linked before and after, so it was not named.

**Cause.** `STRICT` reads stop waiting while a link is down. The export looked at the fleet only before and after its walk.

**Fix.** Before the walk it waits for the backlogs with `MESH CHANGES $`, and then looks at the fleet. It does both again while a cell that had a backlog at first still has one or is dark,
up to 30 times in 15 s, which a silent link does not outlast. So each such cell has delivered those keys, or is named as dark. A later gap then costs nothing.

Looking at the fleet during the walk would miss a link that is silent and has not ended. Waiting until no cell is merging would make an export of one tag wait for all others.
A first try went by `backlog_bytes`, which is 0 for a moment after a link comes back.

**Test.** `transfer::an_export_has_the_backlog_of_a_ship_whose_link_drops_meanwhile_or_names_it`.

**Cost.** An export takes 15 s longer while some cell merges other keys or newer writes throughout, or goes dark with a backlog.
