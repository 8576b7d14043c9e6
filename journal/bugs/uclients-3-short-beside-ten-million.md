# uclients-3: takes get `SHORT` with ten million in reach, and no fault

**Found by** testing clients. The fourth cause came out while its script was run again.

**How it showed.** At a linked ship with no share, 13 of 4,791 takes with tokens got `SHORT` at once. At a round trip of 600 ms, so did 5 of a transaction's 8 articles, and 16 takes of a pipeline of 20.

**Causes.**

- A token or a transaction looked for stock before it locked its keys, and another client took that in between.
- A transaction fetched one article for each round trip, within one wait of 2 s.
- A take whose pipeline had used up its time got `SHORT`, though nobody had been asked.
- A take that was withdrawn left its wait behind. The next request with its number found that time used up.

**Fix.** A script looks again with its keys locked, and waits on if it lacks stock. Up to 128 keys are fetched at once. A take that has no time to ask gets `BEHIND`. Every answer ends its request's wait.

**Tests.** In `cells`: `stock::takes_with_tokens_that_race_for_fetched_stock_are_not_short` and `stock::a_transaction_fetches_all_its_articles_at_once_and_a_take_that_has_no_time_to_ask_is_not_short` fail without the fix.

**Cost.** None.
