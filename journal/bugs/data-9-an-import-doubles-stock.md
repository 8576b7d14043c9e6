# data-9: an import that is run again doubles stock

**Found by** the list of known bugs of 0.3.0.

**How it showed.** An import was cut off at one depot and run again at another, as its error advises. Thousands of keys had 200 for 100.

**Cause.** `STOCK.ADD … NX` was an addition, judged on what one cell had seen.

**Fix.** `NX` now writes the key's opening, an assignment of a purse and an amount. Of concurrent openings the latest counts, and `MESH CONFLICTS` lists the rest. While a key has several, the share with the winner makes up for what has left the others. At first each cell was only held to the total, and a later trial showed that two ships could then each issue it (disk-1). A token for each row was considered and dropped: it lasts 7 days, so it would refuse to bring back a key that had been deleted meanwhile.

**Test.** `stock::of_concurrent_openings_the_latest_counts` in the types, and `transfer::stock_that_two_cells_import_apart_is_there_once`.

**Cost.** A new part in a stock key's stored form. Two dark cells that each began a key with `NX` no longer add up, and what the earlier one issued comes out of the later: see [data-9b](data-9b-two-openings-overdraw.md).
