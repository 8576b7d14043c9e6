# found/jobs-10: `lag` is wrong after removals

**Fixed.** A model tester trimmed a depot's entries away. A ship then brought five, and `lag` stayed 0.

**Cause.** The lag was counted only while several cells had live entries. Otherwise it came from Redis' formula, which needs entries to come in order.

**Fix.** The header and the progress remember that several cells have had a part. Counting always would differ from Valkey after `ENTRIESREAD` and trims.

**Tests.** `stream_groups::the_lag_is_exact…`, and `random_queues::`.
