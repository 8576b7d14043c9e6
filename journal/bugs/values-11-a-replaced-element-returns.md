# A longer life brings back an array's element that an edit had replaced

**Open. Found** by `json::tests::saved` in 1 of about 25,000 histories, seed 27004. No fix has been tried.

**How it shows.** Both cells have `{"c":[1,2]}`. One gives it a short life, and hears that the other has set `$.c[0]` to 4. After the deadline it runs `JSON.MERGE k $ {"c":{"c":8}}`, while
the other sets a longer life. They end with `[1,2]`, and the 8 is listed as a conflict.

**Cause.** By the code, the merge removes the edit, which it sees as a conflict at that place. It builds its object from markers and assigns nothing there, so nothing hides the expired text's array.

**Test.** `longer_lives::known_bug_a_longer_life_brings_back_an_element_whose_edit_was_overwritten`.
