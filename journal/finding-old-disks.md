# Finding out that a disk is old

## Problem

A restored cell must catch up before it answers. A ship that merely restarts with three days of backlog must not. From
the inside, the two disks look alike.

| option | verdict |
| --- | --- |
| Always catch up first | Right for core cells, whose clients are forwarded meanwhile. On a ship it means hours without writes. |
| Ask whether a peer has more of this cell's dots | Exact, but a restored disk does not know the actors of the runs after its backup, and it misses a cell that only received. |
| Peers keep what each cell confirmed, as vectors | Exact, but a vector for each peer and range must be saved at every acknowledgement. |
| Peers keep one counter for each cell | A few bytes a second, but it lags the data by up to that second. |

The cell uses three of them together: the counter, the dots of its last run, and a catch-up with a time limit. What
can still slip through is a copy that is under a second old, of a cell that only received in that second, and that
cannot catch up within the limit. Tests in `crates/mesh/tests/mesh/disks.rs` hold each layer with the catch-up blocked.

## Copies

That gap was real, and a second one was wider: only cells that it synced with have a cell's counter, so a ship of any age
that came back at another home was not found out until it met its usual one.

| option | verdict |
| --- | --- |
| Count at every acknowledgement | Still lags by a round trip, and the peer must save it before the cell may answer. |
| Cover all that the peer had when the link ended | Exact, but it arrives mixed with three days of backlog, so every restart waits for all of it. |
| Look at the files instead of the data (chosen) | No copy keeps both the inode and the change time of a file. It needs no peer's memory and has no blind second. |

A copy waits for one replica without a time limit, but only if one is in reach at its start. A folder that was merely
moved pays one such wait. A snapshot of the whole device keeps the inode, so it has a fourth layer: a peer keeps,
in memory only, what the cell had confirmed when their link ended. That was rejected above for the cost of saving it at
every acknowledgement; unsaved, it is free, and misses only a peer that restarts too. In 2,000 seeds it found a restored
disk in 147, and accused none that was not restored.

For Raft, a copy must hear every other voter, since only the leader of the moment may have seen what it forgot. Giving
each copy a new id at once was simpler, but moving a whole cluster to new hosts would then throw its logs away.

## Details that mattered

- The counter is saved before it is sent. Otherwise a crash looks like a restore.
- An old disk's counter leaps by 2^32. Otherwise each of sixty returning ships would accuse a restored home in turn.
- Only links that carried data hear the counter. A message a second on an idle link is most of its 10 MB a day.
- A leaver takes no frames at all, rather than pausing them at the end. What it knows then stands still, so one request
  to each home is enough, and a released ship is sent nothing more.

## What the simulators found

- A sole home, restored to before it was filled, was active in the map and waited for a voucher that could not exist.
  It now has itself listed as joining, so that `MESH RECOVER` applies.
- A home kept a leaver's requests by the range in its own map. When the leaver had heard of a split first, the request
  for one half replaced the other, and the leaver never left. They are now kept by the leaver's ranges.

## Old disks in the dark

A restored ship that linked for 12 s learned that it was old, went dark again, and refused its own keys until it next caught up. Knowing that it
is old does not make refusing better: it served the same data an hour before. So the rule is now about reach alone. A copy or an old disk serves
while no replica is in reach, and stops whenever one is, until it has caught up once. A copy used to become an ordinary disk by serving in the dark;
with the shorter wait below, that would have let a slow first answer excuse it.

The wait at a dark start was 4 s, or 8 s for a copy, sized for a satellite. It is now 7 or 14 times the last measured round trip, and at least 1.5 s,
since a lost SYN costs a second. With every peer frozen, on loopback, from start to the first accepted write:

| cell | 0.2.0 | now |
| --- | --- | --- |
| ship, own disk | 4.33 s | 1.53 s |
| ship, copy | 8.03 s | 1.54 s |
| depot, own disk | 4.03 s | 1.53 s |
| depot, copy | 8.03 s | 1.53 s |

A copy taken in port may be restored at sea, where the first handshake takes longer than that. So a copy dials all its homes at once, and any byte
from a peer brings back the long wait. That covers round trips up to about 700 ms. Beyond it, the copy serves its old data from 1.5 s until the link is up.
An accepted TCP connection would be earlier evidence, but a relay or satellite proxy accepts one for a peer that is not there.

## Snapshots at a home that had no mark

A snapshot of a whole device keeps its inode, so only a peer's memory gives it away, and only the cells that it synced with had any. A ship
talks to one home, and two homes that both sync with a third never sync with each other. So a snapshot of any age passed for current at
another home, and served after 2 or 10 s if it had not caught up by then.

| option | verdict |
| --- | --- |
| Every start waits until it has caught up with one home | Exact. But a ship that merely restarts behind a day's backlog takes no writes for hours, and two depots that restart after a partition both serve nothing. |
| A starting ship dials all its homes | Triples its handshakes in a storm, and fails when its usual home is the one that is down. |
| Every home of a cell's ranges hears its marks (chosen) | About 25 bytes a second between two busy homes, and nothing more on a ship's link. |

The check of a cell's own dots now covers all its runs, since an actor's name shows its cell. Two waits no longer end by time: that for the hello and the
later map of a core cell that has linked, and that for its first answer. A starting cell also waits for its first dial to any core cell, even if its old
map names no other home for a range. Before, a copy of a slot's only home answered at once, though the slot had moved.

What is left is a snapshot that lacks only what it received after its last mark, when the sender has forgotten what it confirmed. On disk that is the
same as a power cut before those frames were synced. Only a mark saved at the peer before each read could tell them apart.

A copy behind a link far slower than it measured also stays. For its first 1.9 s it hears exactly what a dark cell hears, and a dark start must serve within
2 s. It stops when a core cell links, without waiting for that cell's hello.

## What a stolen field cell could say

Going through every control message found more than the unsealed version that reached Raft.

| it could | now |
| --- | --- |
| name any map version, which the voters then jumped past | It must show that map under the core's seal. |
| name a high version and never send it, so that empty voters asked nobody else | The next cell is asked after 4 s. |
| claim a mark from a depot's future, which stopped that depot and saturated its count | Marks carry 32 bits of the owner's HMAC, in half of the field that named the run, so stored marks still decode. |
| send an answer that nobody had asked for, with the same effect | It is ignored. |
| pin every hash slot, or put megabytes in its zone's name | Pins and claims are cut to its grants, and its description to 8 kB. |
| have one knowledge copied for each of 100,000 overlapping claims | Claims must lie apart, their stretches are counted, and its messages unpack to 2 MiB at most. |
