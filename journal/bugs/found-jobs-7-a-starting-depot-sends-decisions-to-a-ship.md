# jobs-7, its routing: a starting depot sent a decision to a ship

**Found** by a model tester.

**How it showed.** A lone depot's `XTRIM` ran at a ship just after the depot's restart.

**Cause.** With no home to ask, deciding work took the usual way, whose last resort is a field cell.

**Fix.** It waits for a home that is starting, and then gets `NOTREADY`. With none in reach it gets `NOREPLICA`.

**Test.** `no_decision_is_sent_to_a_field_cell` in `sessions/one_winner.rs`.
