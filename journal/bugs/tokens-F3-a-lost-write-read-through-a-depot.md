# tokens-F3: a consumer at a depot keeps a write that was lost with a ship's disk

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** With the home down, a depot forwarded to a ship. That ship got a new disk, and no `rescan` came.

**Cause.** A field cell's loss counted only for cursors that had been used at a field cell.

**Fix.** It also counts once a field cell has answered a page, or a range was out of reach. A page whose reads went to a ship later [comes
again](clients-6-a-page-read-on-a-new-connection.md) when the depot gives up what that ship showed, but only the keys that it listed. Counting every
field cell's loss would fail every `export --since` whenever a ship gets a new disk.

**Tests.** `changes::a_mirror_at_a_depot_gives_up_a_write_that_it_read_from_a_ship_which_then_lost_its_disk` in `cells`. It fails on 0.3.0.

**Cost.** Such a cursor gets a `rescan` for each later loss of a field cell's disk.

The simulator's consumers later showed one more way. A cursor that had met a ship's retirement was used at that ship, which had not heard of it, and
the ship's disk was then lost. A cell that does not know of its own retirement now takes that loss out of the cursor, so it is met again. The script is among the
simulator's known cases.
