# A field cell never leaves its own replica

## Problem

Writes to held keys must not wait on a link. Once in 113 runs, the fault suite saw a field cell with all its links up refuse
nine requests of two sessions for keys that it held, after 3.4 s (seed 4006). That run kept no trace of the router.

The router treated a field cell's own replica like any other server, and left it whenever another cell might know more.
Each of these ways in now has a test that failed before:

| way in | what waited |
| --- | --- |
| A `MESH ONCE` repeat was recalled from a home, about 50 times in 16 minutes of the suite. | The whole range, until sync had brought all that the home knew of it. |
| The route had opened with a gap, and the home with the missing write came back, or the map changed. | The same. |
| Restored voters forgot a border, so that no old route enclosed the new one. | The same. |
| Requests over several ranges stood in one queue, and the head's wait counted against all behind it. | A transaction on held keys, behind any other session's forwarded one. |

The first and the last together fit 4006: a recall closes the route for a moment, two transactions go to the router, and both
time out behind a third. That is an inference, since the failure never recurred.

## Options

| option | verdict |
| --- | --- |
| Ignore a recalled answer's knowledge | A client could be told of a write and then not read it. |
| Answer the repeat at once, and give the route a gap for that session | Other connections would miss an answered write, and the range would leave the fast path. |
| Mend each way in | The next caller of `leave` would open another. |
| `leave` does nothing on such a route, and the repeat's reply waits for its write (chosen) | Only a view that takes the range away ends the route. |

Only the last was built. Builds with `--features planted`, and so the simulator, assert that a field cell's range never stops
being local while it is served, and that no request for open local ranges is told that the cell is behind.

## What it costs

- A repeat waits for all that the home knew of its keys, since the saved reply does not name its write. Behind a backlog it
  starts a fetch. If neither comes in 3 s it is `UNCERTAIN`.
- A forwarded write whose only cell was out of reach when the range came here arrives by sync, like another cell's write. Its
  own session waits for it. Other connections do not.

## Found on the way

A split could turn a pipelined `MSET` into a request over two ranges after its connection had sent it on as one. It then joined
the other queue, and the `GET` behind it ran first. Such a request now keeps its place in its session.

A write that went through the router and found this cell's disk behind got `LOADING` after 3 s, where one that its connection ran just
waited. The fault suite met that during a courier's merge and after a pause. Both now wait.
