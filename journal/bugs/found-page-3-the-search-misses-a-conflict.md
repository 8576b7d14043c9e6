# The search for conflicts missed a key that had one

**Found by** a model tester, in a browser.

**How it showed.** `cart[7]` gave "None found", and Enter started no search.

**Cause.** Brackets and backslashes were taken as a pattern.

**Fix.** Only a text with a star is a pattern. Enter searches.

**Test.** `enter_finds_the_conflicts_of_a_key_that_looks_like_a_pattern` in `cells`.
