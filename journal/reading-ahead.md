# Reading ahead: surveys, marks and an overlay

This is the design of 0.2.0. [freshness-from-goals.md](freshness-from-goals.md) replaced all but its overlay.

## Problem

A backlog may need an hour, and answers must be right in seconds. So a read must fetch its key. The questions were how a
cell knows that it must, how long an answer holds, and where the key then goes.

The first design announced spans by timers, had no filter, and trusted an answer for 5 s. In the drill, field read p99
was 0.5 s at 14 Mbit/s and 12.6 s at 2, and 1.5 to 3% of checked reads lacked a dark write, not all of them counted.
Behind an hour's backlog, *every* read of an unchanged key took 0.9 s at a depot and 1.5 s at another field cell.

## When a span is pending

| option | outcome |
| --- | --- |
| the sender's estimate of time left, and 3 s of lingering | Blind for the first 2 s of a link. A span ended while its data was still crossing a third cell. |
| the peer has not confirmed what is overdue | Chosen. It needs nothing of the sender's state, only the knowledge that the peer has confirmed, so no change to the sweep or the tail can make it wrong. |

Its price is that every link announces at its start, even for a millisecond of writes, since nothing says how old they are.

## The filter

| option | outcome |
| --- | --- |
| none | Measured below. |
| a table of change times by key hash, kept as writes come | Needs no scan, and sees removals. Dropped on paper: 72 hours of a home's writes saturate it, and a restart or a move loses it. The drill moves every slot. |
| a Bloom filter of the keys with new versions | Misses every removal, since the sender keeps no trace of them. A home cannot cut it to a span or join six ships' filters. |
| digests of buckets of keys | Sees removals, but costs bytes for all keys, and the asker's own dark writes spoil nearly every bucket. On paper. |
| sorted positions of the new keys, and the sweep's sketch over the others | Chosen. About twice a Bloom filter's bytes, which is 0.06% of a backlog of 5 KB values. |

The first design had dropped a filter on paper, because 8 million keys take 40 s of a 2 Mbit/s link. That was the wrong
comparison: their backlog takes 33 hours. Surveys are started by reads and held to a tenth of the link, so a backlog of
tiny items, where marks are a fifth of the data, cannot be slowed by more than that.

Behind an hour's backlog at 2 Mbit/s and 600 ms, with 240,000 pending keys, reads of unchanged keys from 30 s on:

| design | depot p50, p99 | other field cell p50, p99 |
| --- | --- | --- |
| no filter | 893, 965 ms | 1,558, 1,733 ms |
| one page at a time | 1.7, 947 ms | 696, 1,718 ms |
| eight pages at once; a mark is a position | 1.7, 2.5 ms | 1.6, 1,484 ms |
| a byte more in each mark | 1.0, 1.7 ms | 1.6, 1,313 ms until its filter is complete |

A position has only 24 bits under one hash tag, so 1.4% of unchanged keys shared one with a pending key: just enough to
own the 99th percentile. That had not been foreseen.

In the drill the filter does little, since nearly every shared key that is read really is pending. Of about 26,000 field
reads at 14 Mbit/s, 3,759 fetched without it and 2,770 to 2,960 with it; at 2 Mbit/s, 5,866 against 4,563 to 5,145 of
40,000. Most of the gain there came from answers that hold until they are marked. The switches are in
`alternatives/reading-ahead-without.patch`.

## Limits count from when a read came

With 1% loss at 600 ms, field read p99 was 23.8 s, though no fetch may take 10. A home asked five ships for a hot key, and
by the time that the slowest had answered, the first one's answer was out of date. Reads in a pipeline did the same to each
other. Now a read needs only what was current when it came. p99 fell to 9.6 s.

What is left is the link. A fetch waits in the queue that frames keep on the way, twice in each direction.

## An overlay, not a merge

A key that is merged by itself gets knowledge of its own, and each later write to its range must raise that too. Between
three overloaded homes this once fed the backlog that caused it. Fetched keys therefore wait, and reads merge them in.

**Writes.** A write has to merge its key if it replaces something fetched. Merging for every write, with a limit of 64
keys, made 7,818 reads of one drill stale. Sorting commands by type would have needed the merge table twice. Instead the
command runs on a draft with and without the overlay, and is applied as it is if both drafts agree. With the limit raised
to 512 the drill no longer needs that: merging always gave 0 and 20 stale reads, against 0 and 0 to 3. But a cell merges
only 30 to 60 keys with it, and 2,000 counters that are read and incremented stay right.

That limit still made reads stale for any client that reads and then replaces more than 512 keys. With 20,000 such keys at
400 kbit/s and no limit, the writes stayed near 1 ms, and two other costs showed. After 6,000 the link stalled, because the
receiver told its whole knowledge every 8 s; it now tells at most 256 stretches. And a forwarded command took 16 ms after 1,000
and 300 ms after 15,000, because each answer's report walked the whole range; it now tells only the stretches of the keys
answered, and takes 1 to 5 ms. The limit is now 16,384.

**A full overlay.** Dropping a key would take a session back in time if the link then failed, and merging it would
shatter the knowledge. So its state moves to disk.

Its index stays in memory, and ends fetching when it is full. A cell must know exactly what its sessions have seen of each
fetched key when a range moves or splits. One vector for all evicted keys would claim too much: after a plain split, every
older session would be refused, its writes too, until the backlog had passed. That is worse than a counted stale read, so
eviction was dropped on paper.

**A lost source.** Merging at most 256 orphans left replicas apart for ever. The options:

| option | outcome |
| --- | --- |
| drop the others, and refuse the sessions that saw them | A ship that is only dark again, which is common, would cost its readers three days of `TRYAGAIN`. |
| merge them only once the source is known to be lost | No cell knows that of a ship which was restored and then attached elsewhere. |
| raise the knowledge over the whole span | The lost disk's writes would be taken for removed if it turned up. |
| merge them all | Chosen. After about 10,000, each field link carried 65 kB/s while their range was written, in frames that touched nothing. Such frames are now joined, which leaves 0.3 kB/s. |

## What tests found

A seeded test holds each read that is called current against all overdue writes. It found three faults in its first 20 seeds.

- A fetch also offered the digest of the peer's last answer. But a peer that has since seen and removed the asker's
  version has the same digest again. That had been there from the start. The second digest is gone.
- Frames that were sent and not confirmed did not count as a backlog, though they could wait for seconds.
- A backlog replays the past. It can bring a version that the peer had removed before it answered "no change", so an
  answer keeps the peer's knowledge, and such a version ends it. Ending answers on any arriving version would have made
  every read of a hot key fetch.

The fault suite, with slots moving under a backlog on a machine short of CPU, failed on 7 of 12 seeds. Any new link in a
span ended the wait for a ship's new home, so announcements now name their ships. And a wait that timed out went on as if
the ship were dark, so it now counts as stale. After that 1 of 18 runs failed, on a core cell's write that was 12 s late at another: cores announce only after 30 s, so that
overloaded homes are not made to fetch. A shorter time was not measured. Waiting in the same way for a *home* that
leaves was a wrong guess: nothing follows it, and a cluster of 40 stalled for 4 s at each move.

Cores then announced after 6 s too, and a `STRICT` read still lacked a returning cell's dark write, 12 to 17 s after it
was back. The handover's timer, hop counts and early answers were all suspected, and all wrongly. A trace of every
announcement and every check showed that the failing reads had never been checked. A connection fetches the keys that are
local to it, and a home fetches for forwarded reads. A read that went to the router and then ran at its own cell did
neither. That happens when its range has just come to the cell, and for as long as its route has a gap.

| option | outcome |
| --- | --- |
| check wherever a job runs | Connections would check and count twice. On paper. |
| count or refuse it at once | Every new link is pending for a moment, so a plain move would refuse clients. On paper. |
| hold the route until the fetch ends | Other sessions' writes would wait on a link. On paper. |
| hold only its session, for the route's own wait at most | Chosen. A read over several ranges does not wait, and is stale if it is pending. |

With four suites on eight cores of a loaded machine (`--seed 2256 --only backlog,split,move,hold,drain --rate 8000
--duration 20s`), 3 of 13 traced runs failed before, and 0 of 35 untraced ones after. Two of the three were this fault.
The third was a core cell's write, 11 s late at a field cell that had heard of nothing pending, and that took a change of its own: each
link allowed 6 s, and the suite 10 s in all.

In one run behind an hour's backlog no filter formed. The likely cause, not reproduced, is that a first page was paid for at
the rate of a link that had only just begun. That rate now has a floor, and four later runs formed theirs.

Earlier: the store's size estimate leaves out what it has not flushed, so 30 MB of backlog showed as 135 kB. And orphans
are merged after 10 s because at 20 s, four simulator seeds in 110,000 still had replicas that differed when checked.

## Core links announce as soon as the others

Core cells announced a backlog only after 30 s, for fear that fetches would feed an overload. The fault suite, short of CPU,
then found strict reads that lacked another core cell's write of 12 to 17 s before. Three homes on two cores each took the mix
as fast as they could for 40 s, one of them paused for 14 s. With 30 s they answered 210,000 to 225,000 requests a second, and
with 6 s 204,000 to 222,000, in three runs each. They were level 30 s, and 29 to 34 s, after the pause. So the exception went.

Six seconds were still too many. A core write reaches a field cell over two links, so it could be 12 s late with nothing
announced, and the suite allows 10. It found one of 11 s in 13 runs short of CPU. Links now announce after 4 s, which with a
fetched key's 5 s of trust stays under 10. The price is that backlogs of 4 to 6 s now make reads fetch.

## Waiting for a field cell that changes homes

A wait for a field cell was passed on as a pending span, and ended only by an announcement that named the cell. One that had
caught up meanwhile, or was released, was never named again, and a home that is leaving hears no announcements at all. Reads
were then stale for 20 s, and each move could start that anew. A leaving home also refused the fetches for its own backlog.

| option | outcome |
| --- | --- |
| remember for 20 s which cells have spoken, and replay that | The memory of one move would end the wait for the next. On paper. |
| number each attachment of a field cell | Does not help when a link between homes changes, and the field cell stays. On paper. |
| core cells say whom they reach, with or without a backlog | Chosen. It is a state and not an event, so its order does not matter. A wait carries its age instead of hops. |

A state can be out of date. While three homes pair anew they form a triangle, and each ended its wait on the other's old word,
after which reads were wrong and not counted. So a cell also begins a wait when a peer drops a backlog without having lost its link.

## Large keys and walks

A trace of every stale read in the fault suite's backlog rounds (`--only backlog,split,move,hold,drain`, 64 MiB) then showed
about 1,200, all of keys that were too large for the overlay, or half merged.

| option | outcome |
| --- | --- |
| fetch a key in pages, into an overlay on disk | It would be a second sweep, without its sketches, and each renewal would name every member. On paper. |
| give the key the highest priority, and answer once the peer has confirmed it | Chosen. Two later runs counted 0 to 2 stale reads in a round. |

Walks use the same means. Fetching only names would reach further, but a name that was listed could vanish with its link, and
whether a key exists can depend on the values at both ends. So a walk is right only if the link can bring its range's values.

## Reads that answer at once

One run each, on a busy 32-core machine, without packet loss:

    cellmesh drill --core 3 --field 4 --dark 2 --link-mbit 2 --round-trip 600ms --data 60MB --rate 1000

| reads' p99, calm and merging | core cells | field cells | bystanders | merge time, for a floor of 21.1 s |
| --- | --- | --- | --- | --- |
| reads answer at once for 60 s | 20 and 17 ms | 12 and 18 ms | 19 and 17 ms | 23.4 s |
| 0.2.0, where they wait | 7 and 1,140 ms | 7 and 2,507 ms | 6 and 1,955 ms | 24.1 s |

## A transaction that reads and writes

It never waited, since writes must not, so its reads were stale or refused whenever they were a key's first. But whoever sends
`MULTI`, `DECR`, `GET`, `EXEC` wants the number, and the same commands in a pipeline wait too. Waiting before `QUEUED` would keep
both promises to the letter, and change nothing for a client. It now waits at `EXEC`, and `LOCAL` is there for those who must not.

## Renewals and pipelines

With 1% loss at 600 ms, 99% of fetches ended within 8 s, yet half the reads that waited took over 5.6 s, and about 1,500 ran out
of time. Spans there fall overdue and catch up again every few seconds, and each renewal ended the answers that a pipeline's reads
had fetched together. At a field cell, a read now ignores renewals that came after it, which left 34 and 122 stale reads in two
runs. The first try did so at every cell, and its own test found that a backlog which moves between two links was then missed.

The fetches themselves stay slow there: a message took 0.7 s at the median and 3.4 s at worst of a hundred from a field cell,
behind repairs of lost frames. Only a connection of its own would spare it that.
