# A longer life brings back an array's element that an edit had replaced

**Found** by `json::tests::saved` in 1 of about 25,000 histories, seed 27004.

**How it showed.** Both cells have `{"c":[1,2]}`. One gives it a short life, and hears that the other has set `$.c[0]` to 4. After the deadline it runs `JSON.MERGE k $ {"c":{"c":8}}`, while
the other sets a longer life. They ended with `[1,2]`, and the 8 was listed as a conflict.

**Cause.** The edit outlived the deadline, and was a conflict while its array was hidden. The merge removed it with all else under its place. It builds its object
from markers and assigns nothing there, so nothing hid the expired text's array.

**Fix.** In a document with expired data, a merge that only adds removes nothing, so they end with `[4,2]`.

That fell short: `JSON.DEL` of what still showed removed such edits too, which seed 38084 then found. Removing an element's edit now hides that element in the expired text, as
removing a member's edit already did. They then end with `[2]`.

**Tests.** `longer_lives::a_merge_into_an_expired_document_leaves_the_edits_of_its_arrays_to_a_longer_life` and `deleting_an_expired_document_brings_back_no_element_that_an_edit_had_replaced`.

**Cost.** If no longer life comes, such a merge leaves the edit in `MESH CONFLICTS`.
