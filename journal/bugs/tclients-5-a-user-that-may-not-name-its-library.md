# tclients-5: the guards against resends are off for a user without `+@connection`

Found by testing stock clients.

**How it showed.** A held counter reached 6 for one `INCR` in a long pipeline.

**Cause.** `CLIENT SETINFO` got `NOPERM`, which libraries pass over, so the cell never knew that it was redis-py.

**Fix.** Every user that has signed in may run it.

**Test.** That of [tclients-4](tclients-4-a-wait-in-a-large-pipeline.md).

**Cost.** No rule can forbid that command.
