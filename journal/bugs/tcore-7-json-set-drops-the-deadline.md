# `JSON.SET $` dropped the deadline of a document that had started anew

**Found** by testing the core. 0.3.0 has it too.

**How it showed.** On one cell, a key expires. After `JSON.MERGE`, `EXPIRE 500` and `JSON.SET $`, its `TTL` was -1.

**Cause.** `JSON.SET $` removes the members, and then deletes the hidden data as it writes the new text. That read the deadlines again. They covered
nothing just then, and were removed as void.

**Fix.** The command stays under the time that it found at its first change.

**Test.** `longer_lives::a_document_that_started_anew_keeps_its_deadline_when_it_is_replaced`.

**Cost.** None.
