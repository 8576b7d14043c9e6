# tokens-F5: imported stock goes stale, and a large share is exported as 0

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A copy kept 100 where the store had 40, and a share past 64 bits was left out of the total.

**Cause.** A stock key got no `replaced` row, so its `NX` did nothing. Only replies of 64 bits were summed.

**Fix.** Stock gets the row like any key. Large shares are parsed, and `STOCK.ADD … NX` takes up to 2^96, so that the total can be imported.

**Test.** `transfer::exports_of_what_changed_keep_a_copy_of_stock_equal_whatever_its_size`.

**Cost.** The import stops with an error where the copy's stock is shared out, since `DEL` is refused there.
