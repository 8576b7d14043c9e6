# vcore-2: one bad byte in a large value makes a salvage give up the whole store

**Found by** testing the core.

**How it showed.** A compaction met a damaged value at a dark ship. After the salvage, 0 of its 2,600 unsent keys were left.

**Cause.** The new store shares the old one's blob files. Its first flush switched their collection on, since much of them was garbage, and a compaction then read the damaged value.
The failure of the copy was taken for a store in which nothing can be trusted.

**Fix.** A store that is being salvaged into never collects blobs.

**Test.** `damage::a_damaged_payload_costs_one_key_if_much_of_its_file_is_garbage` in `disk` loses all 5,500 keys without the fix. The reproduction now loses none but the damaged one.

**Cost.** None.
