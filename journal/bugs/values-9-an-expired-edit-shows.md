# A document's expired edit shows on a concurrent `JSON.SET $`

**Open. Found** by the tester of the tools, in about 67 of 5,600 histories that 0.3.0 ends otherwise. It came with the fix of [data-8](data-8-deadline-undoes-edits.md).

**How it shows.** `EXPIRE k 5`, `JSON.SET k $.m 2` ‖ `JSON.SET k $ {"n":3}` still has `m` after the deadline. Nothing is lost.

**Cause.** An edit stays while any text under it does. Otherwise a deadline would bring back what the edit had replaced. That is needed only for an edit that had seen that text.

**Test.** `longer_lives::known_bug_an_expired_edit_shows_on_a_concurrent_text`.
