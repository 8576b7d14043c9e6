# A silent home is left at once, and given up late

## Problem

Among six depots at 150,000 requests a second, one froze for 10 s. 71,000 requests were refused, nearly all with `OVERLOAD`, and p99 was 3 s.

Replies leave in order, so one request that waits stops its whole connection. For 0.75 s that was any request for the frozen depot. For 2.6 s more it was any
key that had been *read* there since its last write that crossed, which takes in every hot key. The queues behind those then counted as overload.

## What was built

| part | what it is for |
| --- | --- |
| A busy link pings a depot that is 5 ms late, and the router keeps writes back meanwhile. | Only the writes of those milliseconds can become `UNCERTAIN`. |
| After 20 ms more, routes and reads turn to another home. Writes that have left are waited for as before. | A connection with no write at that depot goes on. |
| An answer says since when its key has not changed, and a report up to where in the log it goes. | Only keys that *changed* in the last moments wait. |
| A request that needs none of a debt says so in one flag. | Before, each gap between used keys was an order, and cut up the home's table of needs. |
| A connection that goes on sending is refused such a key once the home has been given up. | It would be refused after 2.6 s anyway, with all behind it. A connection that waits for its reply still [outlasts a short silence](bugs/tclients-14-a-short-silence-loses-a-pools-write.md). |

The link judges silence, and not the router. It hears the other lanes and the start of a large reply too, and a home that only holds a request answers a ping.

With these, a storm of the same cells at 100,000 a second and a freeze of 5 s refused 2,685 requests, none for overload. 169 were `UNCERTAIN`, and p99 in those
seconds was 0.86 s. That is one run on a shared machine, before homes shipped each commit ahead of its replies. The parts were not timed one by one. Three later storms at 150,000, with a freeze of 10 s, refused 304, 4,029 and 6,579
in those seconds, with a p99 of 0.6, 2.3 and 0.9 s. Of those, 52 to 126 were `UNCERTAIN`. Reads still fail.
`turning::a_depot_that_freezes_fails_no_read_of_a_key_that_changed_there_last` in `sessions` shows such a read, and is expected to fail (R3).

## Turning must not make more trouble

Each turn makes busy keys wait for the new server, and costs a millisecond or more to work out what is owed. Among 280 cells that were short of processors, routes went
back and forth even in the calm, which took 7% of a depot's time. The first form of this design made that worse while slots moved: the router took 16%, and most forwarded reads ran out of time.

| rule | against |
| --- | --- |
| A link bears with twice the longest silence that lately ended well. | one depot that keeps pausing |
| A home is left after twice the *usual* silence, and given up four times that after its stall. The usual one is the fourth longest on any link that ended well in the last 5 to 10 s. | a whole machine that is short of processors |
| While silences are frequent, writes are kept back only after half the usual one. | sessions that wait for one late link after another |
| A route that was let down keeps any sound home for 1 s, and up to 16 s if that repeats. Its checks slow down with it. | going back and forth |
| A check asks only the homes that it could choose, and field cells only if the homes lack something. An answer moves only its own route. | kilobytes from each of a tag's ships, ten times a second |

The rule before those two was a switch: after five false alarms no home was left, and a stalled one got 1 s more. Pauses of 50 ms set it, and reads then stayed 1.75 s at a home that had
really frozen. Keeping writes back at every late link stopped a session for an eighth of its time, in a storm on a crowded machine.

## While slots move

A route whose server left took the map's first choice, often a home that had just been filled and was still behind. It now takes the longest-standing home, and a check finds when a
better one will do. Each turn also made every busy session wait for all its answers. Now only one with a request at the old server does.

Most slow requests were then on routes that owed nothing. The guess was the homes' syncs, but it was [a walk over the cache](bugs/moves-1-a-drop-stops-the-cell.md).

A connection forwards reads only while the replies that it awaits would fit in 1 MiB. In a storm that was short of processors, that stopped four in five of the connections that
had requests waiting. It went by the last reply's size, so each document cut it to 200. It now goes by the mean of the last few. That was not timed.

## Not built

| option | why not |
| --- | --- |
| Routes of only a server, an epoch and a floor | A failure would hold all of a range's writes for a lease, and all of its reads for the floor. That is the stall which this design removes. |
| Routes as a snapshot, with no lock or letters | The router is about 5 of a request's 90 µs, and most of that would be left. |
| Refusing at the home on entry | It refuses in a request's turn, before running it. No profile showed that queue as the limit. |
