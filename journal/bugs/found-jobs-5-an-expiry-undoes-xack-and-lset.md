# found/jobs-5: an expiry undoes later `XACK`s and `LSET`s

**Fixed.** A model tester acknowledged a ship's entry and replaced its element, which had no deadline, in keys that had one. At the deadline both were undone.

**Cause.** The progress and the replacement are items of their own, and got the key's deadline. So did a lane's link.

**Fix.** They [last as long as what they describe](../streams.md#expiry).

**Tests.** `stream_groups::a_deadline_undoes_no_read…`, and `random_queues::`.
