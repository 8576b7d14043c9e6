# ttools-7: after two imports have met, two homes issue stock twice

**Found by** testing the operator's tools.

**How it showed.** Two depots that were cut apart issued 140 of 90.

**Cause.** What had left the opening that lost was charged to the core's share, as a cap that each home applied by itself.

**Fix.** It is charged to one purse: see [data-9b](data-9b-two-openings-overdraw.md).

**Test.** `stock::of_concurrent_openings_the_latest_counts` in `types`, which checks that purse, fails without the fix.

**Cost.** None.
