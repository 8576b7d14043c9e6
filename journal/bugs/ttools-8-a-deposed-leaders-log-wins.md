# ttools-8: `RESTOREVOTERS` takes a deposed leader's log

**Found by** testing the operator's tools, in trying to break the fix of [tools-9](tools-9-restorevoters-drops-a-change.md).

**How it showed.** A confirmed `RETIRE` was lost to a change that an earlier leader had never answered.

**Cause.** The founder took the log whose map had the highest version.

**Fix.** It takes the log that ends latest by group, term and index, as an election does.

**Test.** `restored_voters_prefer_a_confirmed_change_to_those_of_a_deposed_leader` in the voters' tests fails without the fix.

**Cost.** The answer that shows a log also says where it ends.
