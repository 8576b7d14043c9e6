# X77: a stolen core cell changes the map after it is retired

**Open. Found by** the list of promises. The manual says so too.

**How it shows.** A retired depot makes a map in which it is admitted again. A ship that reaches it and no voter takes that map.

**Cause.** A cell that reaches no voter hears retired core cells out, since one may have been admitted again and be the only core cell that is left. All core cells share the secret that seals maps, and a
retirement does not end it. So the forged map has the same bytes as one in which the voters admitted that depot.

**Test.** `trust::a_dark_ship_takes_no_map_from_a_retired_core_cell` is expected to fail.
