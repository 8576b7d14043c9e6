# A retired ship forgets that beside a retired depot

**Found by** a model tester.

**How it showed.** The ship showed `caught_up`, and `WAIT` confirmed writes that no depot in service got.

**Cause.** Any core cell that took a link ended the refusal, however old its map.

**Fix.** It ends only with a later map that admits the cell, or once the voters answer a change of nothing. A later map alone would not do: a retired depot may have one, and a cell that was refused by mistake may never get one. `WAIT` gives 0 at a retired cell, and a retired depot tells ships that it passes nothing on, so that they dial other homes. Closing their links instead made them redial it, and never reach another.

**Test.** `retiring::retired_cells_that_link_to_each_other…`, and `leaving::a_retired_ship_stays_retired…` on real cells.
