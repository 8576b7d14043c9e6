# A courier file did not bring a value that damage took

**Found by** a model, as tester, on real cells.

**How it showed.** `unpack` said `merged 0 items`, and the key stayed `NOTREADY`, though the file had the value.

**Cause.** Frames list only the writes that the reader does not know, and it knows the write of a lost payload.

**Fix.** After each chunk, the cell looks up its lost values in it, and puts back those that are there.

**Test.** `backups::a_courier_file_brings_a_value_that_damage_took`.

**Cost.** None at a cell that has lost nothing.
