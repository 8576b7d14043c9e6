# A document's expired edit shows on a concurrent `JSON.SET $`

**Open.** The merge table gives "the new document, with that write on top", and an edit ends only with its text. **Found** by testing the tools, in about 67 of 5,600 histories that 0.3.0 ends otherwise. It came with the fix of [data-8](data-8-deadline-undoes-edits.md).

**How it shows.** `EXPIRE k 5`, `JSON.SET k $.m 2` ‖ `JSON.SET k $ {"n":3}` still has `m` after the deadline. Nothing is lost.

**Cause.** An edit stays while any text under it does. Otherwise a deadline would bring back what the edit had replaced. That is needed only for an edit that had seen that text.

**Tried, and undone.** Setting a deadline, or editing under one, stored a *witness*: the whole texts that the document had then. An ended edit stayed only on a text that it had seen. That mended
assignments, increments and appends. But `json::tests::saved` then found three ways in which a value came back. A witness was overwritten, and one was removed before its edits, and both were mended.
In the third (seed 18564), `JSON.DEL` removed an element's edit and left the hidden edit under it, which a longer life then showed. A replaced value that returns is worse than an edit that stays.

**Weighed, and not built.** Today an edit that has seen a lasting text mostly falls under no deadline, since `TTL` then shows none. So an ended edit could be taken not to have seen it. But once edits end by themselves,
an earlier one makes `TTL` show a time, and the next falls under that after all. Ending only the edits that cover no value of the text would mend this example, but not `$.n`. Either would change `TTL` too, and cells of 0.6.0 would read the same records otherwise.

**Expected to fail:** `overlapping_lives::an_edit_under_a_deadline_ends_though_a_concurrent_text_stays` in `types`.

**A second model's verdict.** One failed fix does not make it a rule. [It is open](../weakened-promises.md#limits-that-were-doubted).

**[Judged again](../what-merges-define.md).** A fix exists, so it stays an open bug.
