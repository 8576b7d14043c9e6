# A removed user comes back after all voters are restored

**Open.** No fix was tried. **Found by** a model, in the project's own docs and journal.

**Shows as:** both depots go back to backups from before the removal, and the one that had told the ships of it is retired before they link. The core then keeps the user. Without the retirement it gets the removal back.

**Cause.** The ships have only that depot's signature, and a retired depot's does not count, since it may be stolen.

**A fix** might have ships keep several depots' signatures. That would not help a ship that has linked to only one.

**Expected to fail:** `settings::restored_voters_get_a_removal_back_though_its_signer_is_retired` in `mesh`.
