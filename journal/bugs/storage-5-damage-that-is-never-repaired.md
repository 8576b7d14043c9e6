# storage-5: three kinds of damage are never repaired

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A bit in a table of notes, or a missing `.sst` or `.blob` file, kept the cell down beside sound replicas.

**Cause.** Each was reported as a failure and not as damage.

**Fix.** All three now count as damage, and an opening repairs up to three times.

**Test.** `damage::a_missing_blob_file_costs_the_keys_that_had_a_value_in_it` and `mending::a_flipped_bit_a_cut_end_or_a_removal_is_mended`.

**Cost.** None.
