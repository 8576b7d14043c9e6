# Every wait of a forwarded request ends

**Problem.** In one long run of `cellmesh faults`, 52 requests got no reply for 20 s. The run kept no trace of where they
waited, and it did not recur. So every wait between a client's socket and a home's log was read for a lost wake-up or a
missing deadline. No wake-up was lost. These waits had no end, or a late one. **Which of them that run met is not known.**

| wait | how long it could last | now |
| --- | --- | --- |
| A home acknowledges a request's bytes, and is paused or cut off before it answers | A link is called silent only while bytes are unacknowledged. If every client waits for that home, nothing is sent until the idle ping, and the link ends after 8 to 9 s. | A link that owes answers is sent an empty message every 100 ms and two round trips. |
| A link stalls, is heard again, and stalls again | Each time its reads were sent anew with a fresh deadline, and the late answers thrown away: for ever. | A read gets `TRYAGAIN` when its third try is lost. |
| A home's log does not sync | Its link stays healthy, so for ever, and all later answers of the stream with it. | The home ends the link after 10 s. Its clients get `UNCERTAIN`, and go to another replica. |
| A home's disk is too far behind to take writes | For ever. | After 10 s such writes get `TRYAGAIN`, until the disk has caught up. |
| A read fetches several keys ahead of a backlog | Each key had a limit, but answers went out of date in turn. | The read has a limit of its own: see [reading ahead](reading-ahead.md). |

## One late answer holds up a range

A route changes its home only when all that it sent has been answered. Drills with 12 core cells and no fault had 19 to 32
refusals in three runs of seven. Printing the waiting routes showed one request out for over 4 s, and printing at the homes
showed why: a read waited for a backlog in a range that its home had given up. Such a read is now refused at once and goes
to the new home, and six runs had no refusal. A home that still serves can hold a read for a fetch too. If the route changes
just then, its other requests still get `TRYAGAIN` after 3 s.

## Options

- **One deadline for each request at the router** would cover all of these in a few lines. But a 50 MB value takes minutes on
  a thin link while its bytes keep moving, and the router cannot tell that from a stuck home.
- **A ping that the home answers in turn** has the same fault, since it queues behind that value.
- **A limit at each place that can stop (chosen).** The link knows whether bytes move, and the home knows whether its disk does.

One clock for each request, from its arrival, was weighed again on paper. It refuses a command that is merely late in a long
pipeline, and a read whose range moves after a slow fetch or whose home dies. So a request has two, both set in `patience.rs`.

A cell's own clients still wait for its own disk without limit. There is no other replica that they could be sent to without
losing their session's writes, and a client can close its connection.
