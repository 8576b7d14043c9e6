# found/jobs-3: a dark ship's read undoes a replay

**Fixed.** A model tester ran `XGROUP SETID 0` while a dark ship read one entry. After the merge the replayed entries were neither pending nor new.

**Cause.** Concurrent progress was joined by its highest marks, so the ship's old acknowledgements were taken for new ones.

**Fix.** The birth names each rewind. A side that has missed one [counts only up to its id](../streams.md#setting-a-group).

**What failed.** The random histories found three more losses of a pending entry. A replayed entry that was still pending was only claimed, so an old acknowledgement
ended it. Replacing its delivery then broke a tie with another cell's new one. And an earlier acknowledgement ended an `XCLAIM FORCE`.

**Tests.** `stream_groups::a_dark_ships_read_does_not_undo_a_replay`, and `random_queues::`.
