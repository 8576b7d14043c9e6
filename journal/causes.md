# What a popped element or a message says of other keys

## Problem

Libraries save a job and push its id, or save a result and publish that. Whoever gets the id or the message reads the other key once. Sessions owed only
what they had seen of the same key, so that read could miss: [tclients-4](bugs/found-tclients-4-an-id-comes-before-its-job.md), [tclients-1](bugs/found-tclients-1-a-message-overtakes-its-write.md).

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Hold a message until all replicas have the write | A slow home or a backlog would hold up all later messages, and a dark ship would never have it. |
| Add the writes to the routes' debts | Each message would have every depot survey its range. Plain writes would wait, and a debt that rises with each pop never lets a held read run. |
| Make the reads `STRICT` | That allows 5 s for each link, and the race is over in milliseconds. |
| Keep them apart as *causes*, which each read takes along for its own keys | A key that nobody reads costs no message, and a read waits for a fixed goal. |

## For how long a read waits

A write crosses a link unannounced for up to 3 s. After that a replica has it, or has [word](reading-ahead.md) of it, or it is out of reach. So a read waits for all of a cause for 5 s, and gets `BEHIND`
if its own time ends first. Later it waits only for what is in reach. After a minute every default read does that, and the cause is dropped.

When a link ends, its cell's own writes get only 0.5 s more. Otherwise a leader's crash would refuse every read of the tag for 5 s.

A pop does not know which writes came with its element, so it takes what the replica had of its key from [the element's own writers](origins-of-elements.md). What the replica has all over the tag is sure to exist there. What the key has beyond that is
a *guess*: it is a backlog that has passed this key first, or else a trace of old borders. A guess is waited for 2 s at most, unless it is in reach. Its writers are first [asked what they have there](bugs/check-18-the-check-with-messages-and-leaders.md#pops-stall-after-a-split-inside-a-tag).

## Who waits

Behind a backlog each wait is a fetch over a thin link, so [bystanders must be spared](bugs/found-wdecide-1-causes-hold-up-bystanders.md). Only a connection that popped follows guesses.
A message names single keys, and only cells with a subscriber note them. Those hold for the whole cell, since libraries subscribe on one connection and read on another.

## Cost

- After a pop, a read of that tag waits for the next window if its replica lacks what the leader had. Behind a backlog the popping connection's read takes a fetch, also in the first minute.
- A message grows by about 30 bytes for each of its connection's last 8 keys, or up to 256 after many writes. [Beyond that it names ranges.](bugs/causes-2-messages-after-many-writes.md)
- A new subscription at the core searches the causes of the last minute's messages, at most 4 MiB.
- Each write is noted in its connection, and each read looks at one atomic number. For a minute after a pop or a message, reads near its keys take a shared lock.
