# `RETIRE` and `ADMIT` lost permanent keys that the ship had from a dark depot

**Found** by testing the tools.

**How it showed.** A depot and a ship were cut off together. The ship got the depot's keys, ran `PERSIST` and was retired. The depot returned, and its expired keys were deleted before the ship was admitted.

**Cause.** What a lost replica may have had was fixed at the first roll call after the loss, though other replicas had not answered that.

**Fix.** The keeper notes those replicas too, and adds what each one may have brought when it first answers: all writes but those of other replicas that never lost a disk.
A first fix added only that replica's own writes. So a replaced disk's keys, which only the dark home had got, were still deleted.

**Tests.** The mesh's `expiry::a_lost_replica_may_have_had_the_keys_of_a_home_that_was_dark` and `expiry::a_lost_disk_has_its_own_keys_that_only_a_dark_home_had_got`.

**Cost.** Those keys stay stored for up to the horizon too. The note of a loss has one more field.
