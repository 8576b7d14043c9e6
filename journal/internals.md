# The finer workings, at 0.3.0

The manual gives rules and limits. These are the steps, shares and thresholds behind them, as they stood at 0.3.0. Where they differ from
the code's constants and module comments, the code is right.

## Terms

A position is 14 bits of Redis' hash slot, 26 bits of a second hash of the hash tag, and 24 bits of a hash of the key.

| term | meaning |
| --- | --- |
| map range | The positions between two neighbouring slot or hold borders. It has one list of replicas. |
| unit, part | A key holds units: a string, a field, a member, an edge or a document. A unit holds parts, such as an assignment or one writer's run of increments. An *item* is one part. |
| round, closing | One pass of collection over a map range, and its record of what every replica had seen. |
| receipt | A record that a `MESH ONCE` token has run, and of what it added. It travels ahead of its write. |

A cell runs commands on `--threads` event loops, for its own clients and for other cells alike. They also route forwarded requests, and
[move the bytes of busy links](forwarding-on-the-loops.md). Other links have one more thread for each eight loops, which takes a link back from a loop that is held up. Other threads
sync the log, [replicate](replicating-on-a-beat.md), write the store and load cold keys, and pack backlogs at a lower priority.

## Storage

The log is trimmed each time it has grown by about a fifth of `--memory`, and by 192 MiB at most. Under heavy writing it
takes two or three times that, and writes wait at four times. Five seconds after the last write the store is flushed,
and the log goes back to under 1 MiB.

### Steps

The first three steps have a thread each. A trim gets one while it runs, as do making a segment and compacting a dropped
range. If the system has no thread to give, they run after the next write-back.

| step | when | what it does |
| --- | --- | --- |
| commit | at once, or by the next beat if it has only merges; but while every thread for commands is busy, 1 ms after the last began | Writes all pending entries as one block, and syncs it. Entries that arrive meanwhile form the next block. |
| publish | on each beat, or at once if somebody waits | Turns synced blocks into the history that links follow. Writes to one range share a record. |
| write back | after 2 s, or sooner under load or for a sweep | Writes each changed key to the store once, with the knowledge and the journals, all as of one place in the log. |
| trim | as the log grows | Flushes the store, and frees the segments below that place. |

Writes and merges wait while any step is too far behind. Reads never do, but a read that saw an unsynced write is
answered only after that sync.

### Memory

`--memory` bounds the cell's resident size. Code, threads and buffers get 128 MiB of it, or 56 of the least budget, 64 MiB.
The rest is shared out as follows.

| part | share |
| --- | --- |
| decoded keys and their indexes | 28% |
| RocksDB's memtables and block cache | 17% |
| history | 6%, and at most 256 MiB |
| changes on their way to the log and the store | 16% |
| links, connections, and the allocator's slack | the rest |

A key with more than 32 units, or with more than 4 that take over 6 KiB, is stored as one row for each unit and cached
unit by unit. The in-memory indexes of a key with over 16,384 units stay for a minute after their last use, even if
that takes the cache to twice its share. A key that is [large enough for an index](large-keys.md) keeps those that do not fit decoded as packed rows.

From about seven eighths of the budget on, a cell gives free pages back, does without huge pages, and shrinks the decoded keys to as little
as a quarter of their share.

### Reads from the disk

While reads of the store wait for the disk long or often, a command's key is first read as far as the page cache has it. If that is not
enough, the command waits while a reader thread loads it, and its thread serves other connections. The keys of up to 128 commands of a pipeline or a forwarding link are
loaded at once, with the members that they name. So are those of a merge, and those of the log at a restart. There are up
to eight readers for each of `--threads`, and none when the page cache holds the data.

A command's own thread still reads what no argument names, such as the rows of a `SCAN`, `HGETALL` or `ZRANGE`, and the
first slow read after a calm.

### Threads

A cell with `--threads 1` keeps about 13 threads, whatever the number of its links. If the system has no more to give, a
running cell goes on with those that it has.

## Collection

| what | where it comes from | what a round does |
| --- | --- | --- |
| runs | each cell that increments a number keeps its own running total, and starts another when it restarts | replaces them by one *fold* |
| cuts and stubs | replacing or deleting a number notes how much of each other writer's run it saw | removes them |
| losers | concurrent assignments that lost | removes those equal to the winner, and others 30 days after the winner was written |

What a backup older than the horizon can bring:

| found | counts? |
| --- | --- |
| a run that went on after a closing had taken it for ended | not if the fold has its beginning; otherwise it does |
| a fold that a later closing did not see | no |
| a fold beside a stub, one that outlived a deadline, or one whose closing did not see an earlier one | yes |

## Syncing

A field cell can use a link two round trips after it dials. If all its slots have moved, it has the map after three, and
sends its first frame to a new home after six.

### The tail

Changes gather in a *window*, in which an item that changes many times counts once. What the peer itself sent is left out.

Within [its limits](../docs/sync.md) the time between windows grows with the round trip and with the last window's size, so a hot key costs a field link
about 5 kB/s however often it is written. A write after a quiet spell leaves at once, and so does one that `WAIT` waits for.

### The sweep

A sweep costs what changed, not what is held. The store keeps two *journals*, which say which items each write put and
which it removed. They survive restarts, and a new home gets them with the data. The sender looks up the writes that the peer
lacks, and reads only those rows. A write that removes over eight of a unit's *counts*, the parts of its numbers, [names them all at once](cheap-resets.md).

The sweep goes in chunks of about a fifth of a second of link time. Each is durable progress, and goes on to the receiver's
other peers at once. The tail follows a chunk's span from the moment that it is sent, so a sweep ends under steady writes.

Nothing waits for a dark cell: a journal that reaches its budget drops its oldest entries. A peer that lacks one of those
still merges exactly, at a higher cost in that part of the ring.

| journal | budget | which holds, of small keys, about the last | beyond that |
| --- | --- | --- | --- |
| written | 1.5% of the data's size, or 512 KiB | tenth of them to be written | The sender scans. |
| removed | 1% of the data's size, or 512 KiB | fortieth of them to be removed | Both ends scan and compare sketches, at about 22 bytes for each item that differs. |

Each may grow to twice that before it is cut back. A new replica is sent only some past removals. A store of 0.2.0
starts its journals at the upgrade, so a cell that last synced before then is compared once. `MESH STATUS` gives their size as
`journal_bytes`, and what sweeps have read as `swept_units`.

### Order

Keys that are read ahead go first. The rest of a backlog goes in this order:

1. by `MESH PRIORITY`, highest first;
2. what more field cells hold, since their downloads cannot start before it is uploaded;
3. what the peer is furthest behind in.

A field cell keeps to the first two across all its links to the core. Downloads from different homes do not wait for
each other. A cell that is not at its preferred home goes back only after the merge.

### Receipts

A `MESH ONCE` write leaves a receipt, by which replicas know a repeat. Receipts cross a link
ahead of their writes, whatever the priority, and go on where they stopped after a cut. Fetched keys and courier files
bring theirs too.

A field cell gets those of other cells' clients up to a twentieth of its link, and 4,096 at once. Beyond that it is spared
the ones that a second home has confirmed, and its frames wait up to 1 s for that. So a home that reaches no other sends
its field cells every new receipt.

### Flow control

| limit | how it works |
| --- | --- |
| memory | An eighth of `--memory`, and less of a budget under 256 MiB, is divided among the links that have a backlog. The receiver grants up to its share as credit, in packed bytes, and less if batches wait there for over a second. No share is under 1 MiB, or 2 MiB between core cells, so beyond 64 two-way backlogs for each GiB the total grows. A link's compression takes up to 4 MB beside its share. |
| bad peers | A link ends if a batch unpacks to more than 16 MiB, or if its messages overfill the buffers that all links share: half of `--memory`, and at least 64 MiB. Core cells may fill 272 MiB, so that any reply fits. |
| CPU | Links with a backlog take turns, and links with none do not wait for one. Sending to core cells has turns of its own. See below. |
| disk | While clients write, merging stops short of the point where the disk would hold them back. |
| rate | The network paces frames to the link. `sync_limit` in the cluster file caps them. |
| time | There is no timeout on progress. A value of any size crosses as long as bytes move. |

A frame is confirmed only when it is on the receiver's disk. `backlog_bytes` and the time left come from a sample of what the
peer lacks, and are mostly right to a quarter. A dark cell counts what no core cell has confirmed, a few seconds behind its writes.

### Pacing

Requests, fetches and confirmations overtake frames that are still in the cell. The rest depends on what lies between
the cells.

| path | what keeps it full, with a short queue |
| --- | --- |
| TCP from end to end | BBR, if the kernel has it; without it a lossy link is slow, and the cell logs a warning. Above 20 ms of round trip, a full link's rate is capped 12% over the best that it delivered, until it reaches that cap. BBR is started anew every 9 s, which skips its pause. |
| one that loses packets | The same. Requests and fetches get a second connection, so that they do not wait for the repair of a lost frame. |
| through a relay or satellite proxy | A window from end to end, of 1.2 round trips plus the queue that acknowledgements meet on their way back. |

### Behind clients

A backlog is scanned, packed and unpacked on threads at nice 4, which hold no lock that a command needs. The rest of the
merge cannot run ahead of them. On Linux 6.12 or later, the threads that answer clients also interrupt a merging thread at
once. Neither needs any right. On a machine with no idle time a merge slows down, and never stops: it then
compresses lightly, except for the thinnest links, in batches up to three times as long.

In a cell with more than two command threads, all syncing runs at nice 4. At a home of 240 ships it took 35% of the processors, and commands got 19% while they wanted three times that.

### Wire format

Every message starts with the format's version. A batch of frames is laid out in columns, with keys in byte order unless the link has room for ring order, vectors
as differences from the link's last ones or from what the receiver first said it knew, and actors as small numbers. A field's
or member's name takes one byte if it is among the link's last 255.

One zstd stream for each direction compresses the batches. The slower a full link is, the harder it is compressed; a field
link's backlog starts out harder the longer its round trip. The longer the cell's jobs wait for a processor, and when a sender that never rests leaves its link room, the effort
falls, and a large batch is packed by itself, or not at all while the lightest effort saves less than a quarter. An idle
link frees the stream, and sends nothing.

A fast link passes large payloads on [as they were squeezed](squeezing-once.md). At the strongest effort, long payloads go through
[a PPMd model](compression.md) instead of the stream.

## Replicas, links and the balancer

A cell that is dark or restored may know the only core cells that are left as retired. So one that reaches no voter
links to each retired core cell every 20 s, just long enough to take a later map.

### The life of a replica

| status | serves | takes frames | ends when |
| --- | --- | --- | --- |
| joining | once it has caught up | yes | It covers all that an active home knew after that home had saved the joining. |
| active | yes | yes | An operator or the balancer takes the range from it. An old home stays active until its successor is. |
| leaving | no | no | Every staying home has on disk all that it knows. It notes that, and the map removes it if the list has not changed since. |

A cell acts on the map that it has. So one that is dark stays active, and keeps taking writes, for ranges that have long
since moved or been taken from it. When it returns it hears the map first, then sends those writes to the present homes.

It drops a range only where it finds its own note of the handover. If the map lists it nowhere for data that it has, as
after a restore, it has itself listed as leaving and hands over again.

### Links

| cell | syncs a range with | when that is out of reach |
| --- | --- | --- |
| home | the first home in the slot's list, and whoever attaches to it | the next one, earlier or later in the list |
| field cell | one home: in its own zone if possible, otherwise by a hash of both names | any other home, then its neighbours |

- A field cell's backlog crosses its link once, however many copies there are.
- A returning cell attaches to the first home that answers. It goes back to its preferred one when that has been linked
  for 5 s, no backlog is left, and that home has what the cell had less than 5 s ago. So nothing is uploaded again.
- A cell that reaches none of the core cells that it knows for its ranges tries the others, two at a time, for the map.
- Every core cell keeps a link to each voter. The map spreads over all links as diffs. A field cell passes it on only
  under the core's seal, and to a core cell only if that may have lost its own, or is cut off from the voters.
- Joining and leaving need a direct link to the homes. A neighbour relays data and the map, but cannot vouch or confirm.

### Where a core cell forwards

| in this order | a request for a range that the cell does not serve goes to |
| --- | --- |
| zone | a home in the cell's own zone |
| team | Above 12 core cells with three copies, cells are dealt into three teams. Nearly all of a new cluster's slots have a home in each, and a cell uses its own team's. The balancer keeps this up where it can. |
| turn | each home for an equal share of the cells |

- The choice is only a hint: a request carries what its session needs, and any replica holds it until it has that.
- If the best home is out of reach or behind, a cell uses another, and goes back once the best has caught up. A new home that
  lacks what its own clients were shown forwards in the same way. In a range where few keys were asked for, only those count as shown.
- While eight or more of a cell's links carry hundreds of requests a second each, they send together every 2 ms, or every
  1 ms where the round trip is under 1.5 ms. Links faster than 0.5 ms never wait.

### The balancer

Core cells sample which keys their commands use, and report that and their slots' sizes every 3 s while there is news.
The first voter in reach plans. `cellmesh status` at any cell shows the latest step and its reason.

| in this order | when | what it does |
| --- | --- | --- |
| copies | a core cell has been out of reach for 10 minutes | gives its slots other homes |
| new cell | a core cell was added or admitted | moves slots to it until it has 90 to 110% of the mean bytes |
| load | a cell has had over 1.2 times the mean, and 300 commands a second, for 9 s | cuts out pieces and moves them, aiming at 1.08 times for that cell |
| zones | a slot has two copies in one zone and need not | moves one |
| holders | over 72 field cells hold a tag of under 1 GiB | makes the tag a slot with one home for each 24 of them, and takes the extra homes away at 2 GiB or when half are not needed |
| size | a slot has over 16 GiB | halves it |
| bytes | a cell has over 1.3 times the mean, and 1 GiB above it | moves slots from it |

- It fills a cell with at most two slots at a time, and moves nothing to a full disk or a cell that is out of reach.
- For load, bytes and zones it moves one copy of a slot at a time, so the other homes stay current and take the requests.
- It leaves a slot that an operator moved alone for 10 to 20 minutes.
- It may split a hash tag, but not once `MULTI` has run on any tag in the same Redis hash slot. A transaction over a
  tag that was split earlier joins the tag again, and gets `BEHIND` if moving its data takes longer than the deadline.
- It makes no move that takes less than 3% of a cell's load, so it leaves a single hot key alone.
- It does nothing unless it hears most core cells, and makes no more splits for load at 64 slots per core cell.
- Load means commands. It does not see the cost of merging what field cells wrote, or of large values.
- `MESH BALANCE OFF` stops all of this. `DRAIN` and `RETIRE` still restore copies.

## Reading ahead

| order | what crosses a link | its share of the link |
| --- | --- | --- |
| 1 | keys that reads wait for | All that they need. Connections get equal shares, so a bulk reader goes at the link's pace and slows nobody else. Pipelined reads share their round trips. |
| 2 | the list of changed keys, unasked, at 2 to 4 bytes a key | a quarter |
| 3 | keys that were read without waiting, the hottest and smallest first | a twentieth |
| 4 | the backlog | the rest |

A key that the list does not name needs no fetch. A backlog that will end within about 45 s gets no list, and nor does a
range whose journal has forgotten removals. Without a list, a key's first read fetches it, at about 40 bytes each way
if it has not changed.

A fetch brings only the values that the cell lacks. It holds until the key is written again, and a key that is still being read
is then renewed in the background. A key with over 256 members, or with more news than the link carries in a quarter of a
second, goes to the front of the backlog instead, which sends only the members that differ.

### Memory

Fetched keys wait beside the replica until the backlog brings them. They take a sixteenth of `--memory`, at about 250 bytes
a key, with their values on disk beyond a quarter of that. A write that replaces something fetched merges its key at once,
and a cell has room for about 250 such keys for each MiB of `--memory`.

When three quarters of either are used, a connection fetches only one key at a time. When all is used, a read that needs a
new key gets `BEHIND` until the backlog has made room.

If a backlog goes dark, the cell may have the only copy of what it fetched. It merges those keys after 16 s, and they go on
to the other replicas.

## The drill and the simulator

The **relief mix** has four reads to a write, on keys drawn by zipf 0.99. Of the writes, 10% are new JSON documents of
5 KB, 25% edit them, 35% go to counters, 10% to sets, 10% to ranked lists, 8% to edges, and 2% remove or reset
something. A fifth of the edits save the whole document again. Field cells take a quarter of `--rate`, scaled down to a
quarter of their link. Each holds a tag of its own, a region's tag that six cells share, and a stock tag that all share.
Core cells use keys that only the core holds, but a tenth of their reads and a hundredth of their increments go to the
counters of the stock and region tags.

| figure | meaning |
| --- | --- |
| merge time | From links up until every replica stores every earlier write. Each replica is polled for a sample of the changed keys and then for all the others; the time is that of the last key found after being missed. A key that came late but before it was read is not noticed, so `merge_confirmed_seconds`, the end of that second pass, is an upper bound. |
| floor | Key, path and last value of each changed item, compressed by zstd level 3 in 1 MB blocks, over the busiest link in its busier direction. It comes from the drill's own writes. |
| link bytes | All that crossed the returning cells' links during the merge, TLS included, and its ratio to the floor's bytes for all those links. The ratio leaves out what the cells report for reading ahead. |
| reading ahead | How many reads lacked a write from the blackout, by the oracle, and when the last of them was sent. One that is sent 60 s or more after the return is a wrong answer, unless `--reads local` is given. |
| p99 | Counted from when each request was due. *Bystanders* are the cells that never went dark, on the tags of those that did. Reads have a pool of connections to themselves. The load generator's timer adds up to a millisecond. |
| `merge_progress` | The share of the sample found, over time. A cell's own writes count, so it does not start from 0. |
| `link_progress` | What each returning cell's link had carried, second by second. It shows where links idle, and when they fall quiet. |
| wrong answers | Reads under load, and copies of keys at the end, that the oracle does not allow. |

The **oracle** knows that a cell has seen its own earlier writes, and that a dark cell has not seen anyone else's. That
leaves one legal value for nearly every item. Where linked cells wrote one item and the order matters, it allows each
outcome that some order gives, and all replicas must show the same one.

### What a seed varies

- The cluster: 1 to 5 core cells, up to 3 field cells with holds and neighbours, 1 to 3 copies.
- The faults: cuts in one or both directions, resets, days of darkness, frames that come late or at the wrong cell, power
  loss with torn writes, pauses, full disks, failed syncs, wild clocks, empty disks, and old
  disks as copies of files or snapshots of devices.
- The map: splits, moves, holds, releases, drains, retirements, a restless balancer, and rounds with a horizon of seconds.
- The limits, which are shrunk so that a short run cuts frames, evicts keys, trims logs and outruns history.

Two seeds in three take random steps. The third perturbs and splices the known cases.

### What it checks

| when | check |
| --- | --- |
| all along | A replica shows exactly the merge of the writes that it has seen, worked out from each write's true past, and has no write without its causes. |
| all along | A session never reads a state older than one that it wrote or read. No increment shows twice, and no refused one shows at all, `MESH ONCE` repeats included. |
| behind backlogs, in one seed of four | Each `MERGED` and `STRICT` read that a cell would answer shows every write that has been in reach for its bound, which is shortened. Slots move and links reset meanwhile. |
| 60 s after all faults end | Every move is over. Every replica has every saved write, and all give the same answers. A write may be missing only if it went with a disk while no staying replica had it. |
| after that | Every token is sent again, and counts once whatever disks were lost. Every request has been answered, new sessions at every cell read the same values, and the links fall quiet. |

### What it leaves out

Raft is replaced by a stand-in that needs a majority in reach, and that delays, repeats and loses proposals. TLS, RocksDB
and real threads are not run. For documents, graphs and keys of mixed types it checks only that replicas agree. Field
cells are spared receipts only in runs that lose one disk at most. The fault suite covers real processes.

### Results

Seeds 7,069,000 to 7,080,999 and 7,100,000 to 7,119,999 all pass on commit 9503059. The second lot (`cellmesh-sim seeds 20000 --from 7100000`) took
2 minutes on 29 cores of an AMD EPYC machine, built without link-time optimisation. A change to the code shifts every run's timing, so a later commit runs
other histories under the same numbers.
