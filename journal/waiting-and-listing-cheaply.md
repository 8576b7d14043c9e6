# Two reads whose work had no bound

**A blocked `MESH CHANGES` at a ship** looked again every 320 ms, and each look crossed the link: 400 MB a day with nothing changing.

| option | why not |
| --- | --- |
| A longer pause | It trades bytes for delay, and an idle link still costs by the hour. |
| Block at the home | A call spans many homes, and would have to follow moves and deaths, which notifications already do. |
| **A bell:** a subscription that says only that something changed, and then ends | Chosen. The call looks again when it rings, when its home goes, or after a minute, since some rescans become due by time alone. |

A look at the cell's own replica is cheap, so that is still repeated.

**A page of `SCAN`** counted only keys that exist, so it walked all expired keys that a dark cell pins: 16 s for one page. Hidden keys now count too, up to a replica's page of them, so
a page may be empty while its cursor goes on, as in Redis. `RANDOMKEY` follows the cursor. Counting each hidden key as a found one would have cost a round trip for each ten.

**Tests.** `a_blocked_call_leaves_the_links_idle…` and `a_page_passes_a_bounded_number_of_expired_keys…` in `sessions`. The simulator's consumer blocks in half of its calls.
