# A daily quota hides unsent writes

**Found by** a model tester.

**How it showed.** `MESH FLEET` showed no backlog for a ship with 1,000 writes held back. Once it was dark, `RETIRE` took it and listed no loss.

**Cause.** Only links report backlogs, and none carries a paused range.

**Fix.** The ship tells one depot what is held back, at gaps that double up to 5 minutes, since those words cost money too. `RETIRE` needs [proof](../retiring-on-proof.md).

**Test.** `quotas::` in `crates/core/mesh`.
