# The check of the promises let any depot's flood excuse a listing

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** A doctored record's `OVERLOAD` for a listing passed as X79, though the flooded depot was no home of its tag.

**Cause.** The judge asked for the homes of the listing's prefix as if that were a key, and got all core cells.

**Fix.** It asks for the homes of the tag.

**Test.** Two cases of P25 in `tests/promises/selftest.py`.
