# A ship behind a neighbour at its quota passes for level

**Found by** a model tester.

**How it showed.** It showed as `linked` with nothing unsent, and an export did not name it. An export at the neighbour named only that itself.

**Cause.** The fleet looked only at the quota of each cell itself.

**Fix.** The way through a neighbour has the state of that one, which also tells of the writes that it carries. An export at a ship at its quota names all other cells.

**Test.** `quotas::writes_that_a_quota_holds_back_count_as_unsent_until_they_arrive` in `crates/core/mesh`.
