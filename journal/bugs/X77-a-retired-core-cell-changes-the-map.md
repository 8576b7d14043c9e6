# X77: a stolen core cell changes the map after it is retired

**Open. Found by** the list of promises. The manual says so too.

**How it shows.** A retired depot makes a map in which it is admitted again. A ship that reaches it and no voter takes that map.

**Cause.** A cell that reaches no voter hears retired core cells out, since one may have been admitted again and be the only core cell that is left. All core cells share the secret that seals maps, and a
retirement does not end it. So the forged map has the same bytes as one in which the voters admitted that depot.

**Failed attempt.** Cells stopped hearing retired core cells. The ship then kept its map. But a restored only voter never again linked to the depot that it had admitted after its backup, and
`disks::a_restored_only_voter_recalls_that_it_admitted_the_other_core_cell` failed. The thief could also still seal a map, and pass it on through a field cell.

**What would close it.** Each core cell needs a key of its own, and each admission the signature of a cell that was in service. That is a redesign of provisioning, the map and the links, and was not built.

**Test.** `trust::a_dark_ship_takes_no_map_from_a_retired_core_cell` is expected to fail.
