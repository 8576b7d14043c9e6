# A document's expired edit shows on a concurrent `JSON.SET $`

**Fixed, from protocol 8 on. Found** by testing the tools, in about 67 of 5,600 histories that 0.3.0 ends otherwise. It came with the fix of [data-8](data-8-deadline-undoes-edits.md).

**How it shows.** `EXPIRE k 5`, `JSON.SET k $.m 2` ‖ `JSON.SET k $ {"n":3}` still has `m` after the deadline. Nothing is lost.

**Cause.** An edit stays while any text under it does. Otherwise a deadline would bring back what the edit had replaced. That is needed only for an edit that had seen that text.

**Tried, and undone.** Setting a deadline, or editing under one, stored a *witness*: the whole texts that the document had then. An ended edit stayed only on a text that it had seen. That mended
assignments, increments and appends. But `json::tests::saved` then found three ways in which a value came back. A witness was overwritten, and one was removed before its edits, and both were mended.
In the third (seed 18564), `JSON.DEL` removed an element's edit and left the hidden edit under it, which a longer life then showed. A replaced value that returns is worse than an edit that stays.

**Tried, and undone: a marker with each edit.** It named the lasting texts that the edit was made on. But an edit on a lasting text still fell under the deadline of an earlier one, and ended once that text was replaced concurrently (seed 9).

**Fix.** It needs no new stored form.

- An edit gets the end of the text that it is made on, if that is later than the key's deadline. So does a new root, from the one that it replaces. Such a write takes a dot of its own.
- So an edit that has ended beside a live text had not seen it, and goes. As a guard, an assignment stays if the texts that it names include a live one, and a removal always does.
- `TTL` counts such an edit only if it shows.

The random histories then found the third failure again, and two more of its kind in 120,000 seeds:

| seed | what came back | fix |
| --- | --- | --- |
| 18564 | `JSON.DEL` took an element's edit and left the ended edit under it, which a longer life then showed. | A removal deletes what has ended at and under its place, as an assignment does. |
| 79353 | The same, where the removal emptied the document. | The same. |
| 89611 | A removal under an edit took the place of an older edit of the text beneath. It named only the upper text, which ended. | A write also names the texts that the edits which it replaces had named. |

Then 300,000 seeds passed. Those three are now in `a_deadline_brings_back_no_value_that_was_replaced_or_removed`.

**Cost.** A document with no deadline stores what it did, unless texts were concurrent. With one, each edit looks up the texts along its path.
An increment or addition that was made before the upgrade, on a lasting text while `TTL` showed a time, now ends at that time.

**Tests.** `overlapping_lives::an_edit_under_a_deadline_ends_though_a_concurrent_text_stays` in `types` fails without the fix, for nine kinds of edit. `an_edit_that_was_made_on_the_concurrent_text_stays_with_it` shows the other side.
