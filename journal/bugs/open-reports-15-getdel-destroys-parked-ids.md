# reports-15: a `GETDEL` that finds nothing destroys parked ids

**Fixed. Found by** a model, as tester.

**Showed as** a nil from `GETDEL` on a list that had only parked ids, none of which came back with their ship.

**Cause.** It deleted whatever was stored, and not only what showed. An empty result of `SINTERSTORE` and its like did the same.

**Fix.** Both delete as `DEL` does. It costs nothing.

**Test.** `parked::no_write_that_leaves_no_value_destroys_them` in the tests of `types` tries every write of the table, with up to five arguments.
