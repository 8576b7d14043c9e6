# `verify` passed though it had not compared every replica

**Found by** a model, as tester, on real cells.

**How it showed.** It passed with all homes of a slot empty, with a ship missing from its file, and with a released ship that had unsent writes.

**Cause.** It judged only keys that some cell listed, only cells of the file, and no leaver. It also took replica lists from any map.

**Fix.** It asks the cell with the latest map, and fails for a cell in service that is not in the file, for an unfilled home, and for a leaver's key that differs or is not handed over.

**Test.** `checkers::verify_passes_no_ship_that_is_not_in_its_file_or_has_yet_to_hand_over` and `verify_passes_no_slot_whose_homes_are_all_empty`.

**Cost.** Beside a move it fails unless that ends within `--patience`.
