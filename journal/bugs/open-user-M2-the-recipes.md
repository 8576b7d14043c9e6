# open-user-M2: the manual's recipes for the audit and the outbox fail as printed (M2 to M7)

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/user`.

**M2. The audit recipe stops working when a ship gets a line.** `the_audit_recipe_is_refused_at_a_ship_that_has_a_line.py`
`XADD … MAXLEN ~ 1000000 *` is no plain write. From the 54th second until the stream has crossed, it gets `BEHIND` at every depot **and at the ship, where it worked in the dark**. Without `MAXLEN` all work. Print it without, and trim in a separate job.

**M3. One bad entry jams the outbox for good.** `the_outbox_recipe_jams_or_reopens_a_closed_road.py`
The loop catches no error, and reads pending entries first. An edit of a shipment that a depot has cancelled kills the worker at each start, and nothing behind it runs. It also raises `ValueError` with `protocol=3`.

**M4. The outbox reopens a road that `MESH FINAL` closed.** The same script, with `road`. An `EDGE.ADD` that was queued *before* the closing runs at a depot that has heard of it. No conflict is listed. The two recipes stand next to each other, with no warning.

**M5. "Queue photos, and writes to other regions, in a stream" holds up the urgent writes.** A stream shows only when its last piece has come. An `INCRBY` that was queued *before* 40 photos ran after 123 s, with the last photo. Advise a key for each photo, which also avoids U2 and U3.

**M6. "Update only what exists" cannot be followed for a road by the manual's own `clerk`.** `EDGE.ADD` has no `XX`, and that user may not `EVAL`. `JSON.MERGE key $`, which the same page recommends for edits, makes a cancelled shipment anew.

**M7. Smaller things.**
- stock.md's line to reclaim a lost depot's keys gives no password, so on a real cluster it prints `NOAUTH`, reclaims nothing and exits 0. Its pattern `{stock}*` also misses that page's own `{east}blankets`.
- The sample `clerk` can `FT.DROPINDEX` the cluster's index on `{east}`, also from a ship. That follows from queries.md, but the sample should forbid it.
- Each clean stop of the tutorial's depot logs `WARN cannot accept a link error=A Tokio 1.x context was found, but it is being shutdown`.
