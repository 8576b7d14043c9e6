# A dark ship's own row, and an edit that changed nothing

**The row.** With 5 MB unsent, a dark ship's own row in `MESH FLEET` said `linked`, with no backlog. The fleet's board has only what links tell, and the status had a count of its own.
The own row now takes that count. It is added where the fleet is shown, and not to the board, on which `RETIRE` and the balancer act, since the count is an estimate that lags by seconds.
A depot that reaches some depots, but no other home of one of its slots, therefore shows more in its own row than the others do.

**The edit.** `provision --update` took a new `copies`, which only the first map reads. Going through each setting found two more: `holds` counts only when a cell joins, and `tier` is in the certificate.
All three are refused before anything is written. `provision` cannot tell whether a cell has started, since its folder is a copy, so the refusal says what to do in both cases.
New users and removed cells get a notice and no refusal: a file must be able to follow `ACL SETUSER` and `RETIRE`, and the runbook for lost voters takes cells out of it.
