# `FT.CREATE` is refused just after a drop at another cell

**Open, with no test. Found by** `cluster_clients::dropping_an_index_with_its_keys_…`, once. Sixty more runs did not repeat it.

**Cause.** The cell had not yet heard of the drop, as its log showed, and refused by its own settings without asking the voters.

That test is about the drop's keys, so it now waits until every cell has heard of the last drop.
