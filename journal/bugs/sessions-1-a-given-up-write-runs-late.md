# sessions-1: a write that got `UNCERTAIN` runs after the next one

From the list of known bugs.

**How it showed.** A ship forwarded `SET k first` to a paused depot and got `UNCERTAIN`. `SET k second` was confirmed by another depot. The first
resumed, ran the old write with a later time, and `first` won everywhere.

**Cause.** The router gave the write up and nothing fenced it. The home counted its wait from when it *read* a request, so after a pause the request looked new.

**Fix.** Each message of asks has a lease in the home's own uptime, which the home checks with the keys locked. Uptime now comes from `CLOCK_BOOTTIME`, which runs
while a machine sleeps. A write that outlasts its lease is sent back and sent again. One that is given up leaves a fence: later writes to its keys wait until the home
answers or the lease has ended. They then get a later time than the home's clock showed at that end, so a write that ran unheard loses to them too.

The fence is the cell's and not the session's, since a pool sends the next write on any connection. Two increments do not fence each other. A lease as long as the whole
wait of 2.6 s would have been simpler, but the next write to that key would then often be refused. So it is 1 s, plus what the link's queue is known to need.

**Tests.** `given_up::` in the `sessions` tests.

**Cost.** 8 B in each message of asks, about 15 B in each of answers, and one reading of the clock for each forwarded write. A new link takes writes only once its greeting
has come. After a home falls silent, the next assignment to the same key waits for up to about a second. The forwarding protocol changed.
