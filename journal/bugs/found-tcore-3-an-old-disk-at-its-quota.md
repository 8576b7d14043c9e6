# A linked ship at its quota answers from an old disk

**Found by** a model tester.

**How it showed.** Catching up used the quota. `GET` then gave a value that the ship had itself overwritten.

**Cause.** A paused range passed for one with no home in reach.

**Fix.** Nothing that an old disk or a copy holds is paused before it has caught up. That can cost bytes beyond the quota. Refusing would shut held keys until midnight, and so would forwarding alone if the disk has unsent writes. A ship that starts at its quota also waits for the greeting of a core cell, which may show its disk to be old.

**Test.** `quotas::an_old_disk_catches_up_whatever_the_quota` in `crates/core/session`.
