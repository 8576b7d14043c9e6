# tokens-T3: a home that is filled through a spared ship runs repeats again

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A home that caught up through a ship ran 20 of 20 repeats again, with no disk lost. With two homes refilled that way, 12,000 orders
ended at 19,904.

**Cause.** Sparing left no record, and every link took a peer's knowledge as proof that it had the receipts.

**Fix.** A holder that is spared gets a *floor*: for each span and writer, the last write whose receipt may be missing. It is saved, and goes ahead of
those writes on links, with fetched keys and in courier files. A home with a floor tells its linked homes, and one that has the writes
and no floor over them sends the receipts. Meanwhile an unknown token gets `UNCERTAIN` there if it is shared, or if its taker has lost a disk within a
token's life. A field cell never refuses its own clients. A floor expires as a receipt does.

Sparing nobody would take 1.8 Mbit/s of each holder's link under the hot counter. A floor that is sent once and has no end would cost nothing in each
batch, but no home could ever fill it after a holder had stood in for a second home.

For ships that 0.3.0 spared, see [T12](tokens-T12-tokens-from-before-0.4.0.md).

The first version asked again twice a second. The simulator showed that a floor which nobody can fill then keeps an idle link busy.

**Tests.** In `links`: `receipts::homes_that_get_writes_through_a_spared_holder_know_it_until_another_home_has_sent_the_receipts` and
`receipts::a_key_that_is_fetched_without_its_receipts_brings_a_floor`. In `sessions`:
`once::under_a_floor_of_receipts_a_home_runs_no_token_that_its_taker_may_have_forgotten`. All fail without the fix. No test covers the floor in a
courier file.

**Cost.** With 200 writers and 20,000 tokens a second on one key, the holder's link carried 14 to 36 kbit/s in all, in simulated time
(`receipts::a_counter_with_20_000_tokens_a_second_from_200_cells_fits_a_holders_thin_link`). If every home of a range is refilled from a spared ship,
cluster clients and the refilled cells get no new token through there for 7 days. A stolen field cell can cause the same in the ranges that it holds.
The link protocol and the courier's format change.
