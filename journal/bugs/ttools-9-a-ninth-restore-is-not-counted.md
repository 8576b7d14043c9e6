# ttools-9: after a home's eighth restore, `RETIRE` trusts it again

**Found by** testing the operator's tools, in trying to break the fix of [disk-7](disk-7-retire-trusts-a-restored-home.md).

**How it showed.** `RETIRE` without `FORCE` took a write's only copy.

**Cause.** A home's life was named by the count of its listed restores, and only eight are kept.

**Fix.** It is named by the sum of their runs' ids.

**Test.** `each_restore_begins_a_life_however_many_came_before` in the mesh fails without the fix.

**Cost.** A few bytes in each testimony about such a home.
