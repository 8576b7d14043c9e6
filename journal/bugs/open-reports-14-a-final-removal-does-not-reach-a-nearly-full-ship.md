# reports-14: a final removal did not reach a nearly full ship

**Found by** a model, as tester of 0.8.0.

**How it showed.** A linked ship with only its own room left did not merge `MESH FINAL EDGE.DEL`, nor `DEL` of a counter or of a renewed key. In the dark it showed the closed road.

**Cause.** A frame counted as a deletion only if it had no version. Seals, cuts and notes of deadlines are versions.

**Fix.** The data types say which parts are *traces* (`types/src/traces.rs`), and a frame whose new versions are all such goes as far as a deletion (`replica/src/uses.rs`).
At a ship they may take a sixteenth of its own room beyond what they free, so that a flood of them cannot take the rest.

**Tests.** `own_room::every_kind_of_removal_reaches_it` in `sessions` tries each command that a full disk takes, and fails if the table gains one. The next test has the flood.

**Cost.** None measured. A frame's parts are walked once more.
