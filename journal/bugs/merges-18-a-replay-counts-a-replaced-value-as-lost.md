# merges-18: a restart counted a replaced value as lost

**Fixed before any release. Found** by the test below.

**How it showed.** A lost value was replaced, and the cell restarted before a write-back. It then counted one lost key, with no note to clear. Reads were right.

**Cause.** Since payloads are [stowed](../stowing-payloads.md), a replay lists the stand-ins of each merge. It put them in the notes and in memory's list of positions.
A later entry deleted the note, and the position stayed.

**Fix.** A replay makes only the notes. Memory's list is read from them afterwards.

**Test.** `lost_payloads::a_lost_value_can_be_replaced_or_deleted_and_the_rest_of_its_key_is_served` in `scenarios`.
