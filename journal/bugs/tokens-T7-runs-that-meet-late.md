# tokens-T7: two runs that meet after 7 days count twice

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** An order on day 0, a restore and a repeat on day 5, and three dark days gave -80 for -40.

**Cause.** Receipts expired by age alone, at the homes and at the ship.

**Fix.** A receipt is kept beyond its life for as long as the longest-dark cell has been away or merging. A field cell counts its own time away from
the core. A receipt that is kept so takes a repeat back, but stops no new use of its token.

That first ended at 30 dark days, since one ship that never returns would fill every home's disk. But what a dark cell can have repeated does not
grow: a ship repeats only its own clients' tokens, and a depot only those from within a token's life of its going dark. Those are now kept until the cell
returns or is retired, and the pass that deletes receipts steps over them.

**Tests.** In `sessions`: `once::a_repeat_in_the_dark_counts_once_though_the_ship_returns_after_the_tokens_life` and
`once::a_repeat_in_the_dark_counts_once_after_more_than_30_dark_days`, which fail without the fix.
`once::a_cell_that_never_returns_keeps_only_the_receipts_that_it_may_have_repeated` and
`once::a_receipt_that_is_kept_for_a_dark_cell_does_not_stop_a_new_use_of_its_token` show its bounds.

**Cost.** In a fleet where some ship is always three days dark, receipts take 10 days' room and not 7. A dead cell that nobody retires makes that 37, and
each such depot up to 14 more. Up to 100,000 kept receipts are read again each minute.
