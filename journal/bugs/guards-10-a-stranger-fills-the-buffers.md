# guards-10: a stranger fills the buffers of all clients

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A connection that never signed in and never read took the whole budget.

**Cause.** A connection whose replies pile up was read on.

**Fix.** Only after it has signed in.

**Test.** `access::a_stranger_who_never_reads_is_left_in_the_socket`.

**Cost.** None.
