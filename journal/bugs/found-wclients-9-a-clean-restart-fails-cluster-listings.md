# found/wclients-9: a clean restart failed listings at the other cluster ports

**Fixed. Found by** a model tester.

**Showed as** about 20 `NOREPLICA` for `SCAN` and 7 `NOTREADY` for `MESH CHANGES` over six restarts.

**Cause.** A cell is named as a leader while any other reports a link to it, so for a moment after its stop. After its start it leads before it serves. Neither walk tried again.

**Fix.** [Every walk](found-wclients-1-a-cluster-query-skips-the-handover.md) sends such a step again until its deadline. A leader that forwards its own clients' commands forwards other cells' steps too.
`MESH CHANGES` now also reaches a leader by way of a third cell.

**Cost.** A leader that stays named and out of reach costs a request's wait before its keys are `unreached`.

**Tests.** `led_walks::a_walk_turns_to_the_next_leader_…` and `led_walks::a_leader_that_is_still_catching_up_…` in `sessions`.
