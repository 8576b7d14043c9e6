# A ship goes megabytes past its quota

**Found by** a model tester.

**How it showed.** With counters ahead of photos in a backlog at 100 kB/s, 5 to 7 MB crossed beyond a quota of 3 MB, and a write of the top priority took 27 s.

**Cause.** Batches, and how many may wait for the peer's answer about patches, were sized by how well the last ones had shrunk. Counters shrink to almost nothing, so megabytes of photos were sealed at once.

**Fix.** Nothing is expected to shrink more than 16 times. One run of the same case then gave 0.2 MB and 1 s. Such data goes in smaller batches on lines below 330 kB/s. What that costs in bytes was not measured.

**Test.** `costs::a_run_of_small_items_lets_no_flood_of_photos_get_ahead_of_an_urgent_write`.
