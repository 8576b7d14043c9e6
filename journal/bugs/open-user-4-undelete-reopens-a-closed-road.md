# `undelete` undid `MESH FINAL`

**Found by** a model, as tester, on real cells.

**How it showed.** A closed road, a dismissed member and a cancelled shipment came back, and nothing said so.

**Cause.** What comes back is a new write, and a write ends a seal.

**Fix.** `KEY.REVIVE` leaves out the members that have a seal, and the tool leaves a key that has one. Both are listed, in a dry run too. 0.8.0's manual said that `undelete` ends a `FINAL DEL`. An import still does.

**Test.** `revival_edges::a_members_final_removal_holds_through_an_undelete_also_if_it_empties_a_page`, and `transfer::undelete::final_removals_hold_and_the_dry_run_lists_their_keys`.

**Cost.** One more read for each key. A key with sealed members crosses twice.

**Still open.** Once a round has collected the seal, nothing tells of it.
