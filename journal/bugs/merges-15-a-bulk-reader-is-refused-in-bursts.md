# merges-15: a bulk reader behind a backlog is refused in bursts

**How it showed.** It came from the list of known bugs of 0.3.0, with no cause. Of 1,500 reads in one pipeline, about half got `BEHIND` within 4 s.

**Cause.** Each cell on the way looked at wanted keys in the order of the ring. A pipeline is answered in its own order, so its first read waited for hundreds of other
keys and ran out of time. After one refusal, nothing that had come with it may wait.

**Fix.** Keys are looked at in the order in which they were wanted. With real cells, 1,500 documents of 5 kB then came over 2 Mbit/s in 21 to 26 s, with no refusal.

**Test.** `bulk_reads::a_pipeline_gets_its_keys_in_its_own_order_so_that_no_reply_is_late` in `links`, which fails without the fix.

**Cost.** None.
