# tokens-T1: a link reset runs a token twice

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** A ship forwarded a slow transaction, the link was reset, and the retry appended its element a second time at another home.

**Cause.** The retry's recall came on a new link and took no lock, so the home said that it had never run a write which the old link's stream was
running or had queued.

**Fix.** Each try that is bound to a replica has a ticket, which is saved with the binding. A recall bars that ticket, waits for the keys' locks, and
only then looks for a reply. A write checks the bar under the same locks. The same holds for a binding to the cell itself.

The bar is only in memory, since no request outlives its replica's process, and it lasts ten minutes, which is far longer than a request may wait there. Only
waiting for running writes was rejected, because a queued one would still pass. Relying on the lease alone was too, because increments do not fence
each other.

**Tests.** `once::a_write_that_waits_on_a_broken_link_does_not_run_once_its_home_has_said_that_it_has_not` in `sessions`. It fails without the fix.

**Cost.** About 12 B more in each forwarded token, its binding and its reply. A recall waits for a running command on its keys.
