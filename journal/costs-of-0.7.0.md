# What the fixes of 0.7.0 cost

- Fewer keys can be [read ahead](../docs/reading-ahead.md#room-for-fetched-keys) of a backlog before reads get `BEHIND`: 62,000 with the default memory, and 500 beside a linked replica with 64 MiB, or 6,100 beside a dark one.
- Each commit takes two syncs again. [Writes are slower](figures-of-0.6.0-and-0.7.0.md#070-beside-060). Commits of up to 16 KiB take up to three times the log.
- A value needs three times its size free on the disk.
- A link's large value waits up to 3 s for memory that clients hold, and requests of over 1 MiB take turns to be read. A key that is merged ahead of its backlog may be announced twice.
- A group's read stores up to 98 bytes more, and in a group from before the finish one more for each pending entry. `undelete` can undo some of a dark cell's acknowledgements.
- While a link may be about to come up, `NOREPLICA` takes up to 2.6 s, and a last home's stop takes a dial's time longer.
- A depot's clean stop takes as long as its own unsent writes need on a slow link.
- Default reads of a ship's ranges get `BEHIND` for as long as its bytes are minutes late. It used to be shut out after 80 s.
- Work over several hash tags moves their leases to one depot, so BullMQ with no tag runs at about half the speed that it has with one. Twelve clients that each write eight untagged keys under `WATCH` commit about 40 times a second in all, and one `EXEC` in seven gives nil. At round trips of 80 ms, RQ with no tag does half as many jobs, and transactions that add to two untagged streams run at a quarter of their speed. A decision under a token takes one more sync.
- Each decision but a plain `XADD` waits for a second home's disk. A home that is cut off refuses decisions for 3 to 5 s, and after a leader's death they wait 1 to 2 s. With only two homes running, they fail while either takes over about 1.3 s for each sync.
- After a home's restart or full disk, decisions wait for what it has of their keys. With a home down, a change of leader holds `XADD *` for a round trip or two. A waiting pop whose leader has frozen is closed after 2.9 s, where it took 0.75 s.
- Other writes to a range wait while a transaction with a large value crosses a link.
- A small pipeline that is forwarded to an overloaded home is refused from 2.4 s on. A new link between depots begins with up to five times as many bytes of dates.
- A silent link between depots ends after 4.1 s or three round trips. When a cut link heals, writes that its carrier would have taken wait 0.5 to 1.2 s.
- After a write that changed nothing, `WAIT OWN` waits for all of its cell's writes to that range.
- A script that is short of stock gets `OOM` if it has made over some 40,000 takes and deletions.
- A script's keys of other tags cost one or two round trips. `EVAL_RO` gets `BEHIND` if its home's link ends.
- Each change of the settings sends every field cell up to five more signatures, of about 550 bytes each. New users and indexes have 32 KiB less room.
- A field cell's lost or retired disk costs every consumer of `MESH CHANGES` one more listing and rescan of its ranges. A refused change of an index or a user first asks the voters, if they are in reach.
- A move takes one more round trip, and `STRICT` listings at the new home are refused meanwhile. A cluster client's query takes one to the leaders. It and `MESH CHANGES` wait for a new leader to take over, and a page of changes comes again if its keys have just moved.
- On a cluster port, `KEYS`, `DBSIZE`, a flush and a scan's first page take a round trip to all leaders, and wait or get `BEHIND` while one is silent. So a move falls between two ports' replies several times as often, which in this release makes all but the scan wrong.
- For an hour after a restart or a scan that was given up, a cluster client's `SCAN` can give twice the keys whose leader has changed.
- `PUBSUB NUMSUB` gets `BEHIND` while a linked depot is silent. `SUBSCRIBE` can wait 2.6 s at a ship that has just started or lost its depot.
- A stream stays above its `MAXLEN` while late entries are pending, for at most the horizon.
- After a pop, reads of its hash tag can wait for a window, and those of its connection for a fetch behind a backlog. At a subscriber's cell, so can reads of the keys that a message's publisher wrote last. A message takes about 30 bytes more for each of those.
- Transactions and scripts that publish wait, or get `BEHIND`, while messages queue.
- A cell stops serving while `MESH RETIRE` gets its proof. If it is cut off just then, it refuses held keys for up to 23 s, and for as long again after a restart.
- Busy cells gather writes into fewer commits, which adds up to 48 ms to a write on a crowded machine. A busy cell with room frees the space of dropped ranges after up to 5 minutes.
- Random cold reads fetch up to 70% more bytes, and huge pages for the program's code add 5 to 14 MB of shared memory.
