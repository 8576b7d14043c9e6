# tools-4: `export` and `courier` exit with 0 though data is missing

**Found by** testing the operator's tools.

**How it showed.** An export just after a linked ship's writes had 1 of 400. `unpack` silently dropped keys outside the ship's holds on a restored map. `pack` and `backup` at a depot that was being refilled had a tenth of the keys.

**Cause.** `STRICT` allows 5 s for each link. `unpack` never counted what it cut off. `pack` went by the map and not by what the cell served.

**Fix.** An export first waits out that allowance. `unpack` fails and names the remedy. `pack` names the other homes for what the cell does not serve. A backup notes that its cell had yet to catch up, and says so when it is made or exported.

**Test.** `transfer::an_export_has_what_a_linked_ship_saved_just_before`, and the last two tests in `operations`.

**Cost.** An export of a cluster of several cells takes 5 to 20 s longer.
