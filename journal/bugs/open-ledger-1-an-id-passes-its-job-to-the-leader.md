# open/ledger 1: an id that goes to the leader passes its job

**Found by** a model, as tester of 0.8.0.

**How it showed.** With no fault, a client saved a job, got `OK`, and added its id by `XADD`, `ZADD NX` or a script. A worker found no job for up to 72 of 320 ids from a ship that did not hold the tag, and for about 1% from a home that was not the leader.

**Cause.** A push carried the floors of its whole tag only from a depot that held nothing of it. A ship sends the job to its server and the id to the leader. A home whose range is not local runs the job through its router, which raises only that key's floor.
And a leader that has heard that the job's write is to another key runs the push without it, so the queue shows no trace of it.

**Fix.** A push that leaves a core cell, or a field cell that does not hold its tag, carries those floors. A core cell's element also counts as coming after the [core's announced writes](../origins-of-elements.md) to its tag.

**Tests.** The three `an_id_…` in `sessions/origins.rs`.

**Cost.** Such a push waits for one window between the homes when its cell has just written the tag at another home.
