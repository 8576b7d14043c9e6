# mesh-10: a ship refuses its keys after `RELEASE` and `HOLD`

**How it showed.** It came from the list of known bugs of 0.3.0. The two commands cancelled out while the ship was dark. It linked for a moment, heard the map, and gave
`NOREPLICA` for the whole next darkness, though it had dropped nothing.

**Cause.** `HOLD` lists a leaving holder anew, and a cell remembered that it was filled only for one listing.

**Fix.** The notebook keeps where the disk is *whole*: filled under any listing, and not handed over since. A joiner serves such a range while no
home is linked, but does not vouch for it or become active. Making the old listing active again was rejected: it would not mend `ADMIT`, and would
change what a stored `Hold` does.

**Test.** `comebacks::a_field_cell_that_is_listed_anew_serves_what_it_has_whenever_it_is_dark` in `crates/core/mesh`, which fails without the fix.

**Cost.** One new note, `mesh/whole`. An older disk derives it from what it has filled.
