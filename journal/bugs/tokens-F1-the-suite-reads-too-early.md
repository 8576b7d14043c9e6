# tokens-F1: the fault suite compares consumers with a reading that is too early

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** In one run, consumers differed from the replicas on 4 keys. That this was the cause of that run is not proven.

**Cause.** A write that got `UNCERTAIN` can land after the replicas have been read and agreed.

**Fix.** Where a consumer differs, the suite reads the replicas again. The new reading must agree and be legal as the first must, and the deadline is
the same. Waiting for `level` was left out: it would not see a write that is still on its way to its home.

**Tests.** `a_consumer_may_have_a_write_that_landed_after_the_first_reading_but_none_that_never_did` in the suite's own tests plays a cell, and fails without the fix. Its second half shows
that the check is as strict as before. The reproduction copies the old steps by hand, so no change makes it pass.

**Cost.** None.
