# `undelete` never brought back a counter that had expired and begun anew

**Found by** a model, as tester, on real cells.

**How it showed.** It listed the key as not merged yet, and exited with 0, at each run.

**Cause.** `KEY.WRITES` scanned the key as it shows. Hiding what has expired makes up a stub with a pending dot, which no cell has seen.

**Fix.** It scans the stored key, and leaves pending dots out. The command now fails for keys that are not merged yet, or that end in parts.

**Test.** `revival_edges::a_cell_has_seen_the_writes_of_a_number_that_expired_and_began_anew`.

**Cost.** None.
