# Showing a fleet's trouble, and replacing lost voters

## Problem

A trial of 0.7.0 as a new user found three things.

- One of three zones was lost. All copies were back after 10 minutes, but its two voters stayed. A voter that starts must hear three of the other four, so a clean restart of the rest froze the map.
- With two zones, 12 of 24 slots still had one copy after 15 minutes, and the balancer said `idle`. Nothing showed the voters.
- A truck whose disk was full showed as `linked` with no backlog. The core had no figure for a field cell's disk.

## Heirs

Raft already followed the map's voters, with learners and joint consensus. So the balancer only has to name the heirs. Its timer picks whom to replace, and settles nothing: the old majority commits the change.

| option | verdict, on paper |
| --- | --- |
| A part of the step that moves the copies | A change that the leader refuses would hold up the copies. |
| A step of its own | It hides the step whose moves are under way, and the balancer reads `idle`. |
| A change of its own, `Reseat`, void once the voters differ (chosen) | It needs one more variant, and so a finished upgrade. |

Heirs go to the end of the list. The balancer runs at the first voter in reach, and an heir in that place would wait 10 minutes again.

Reading the consensus crate with frequent replacements in mind showed three holes. Each has a test in `heirs.rs` that fails without its fix. That of the first shows only the refusal, and not a second group.

1. **The map could run ahead of Raft.** A learner that dies at the wrong moment holds up the change of membership, but not the map. After enough such changes the map's voters would include none of Raft's. They would all meet, see no majority, and found a second group beside the first.
   The leader now writes a `Reseat` only if it keeps most of each of Raft's sets. Voters that all meet then include most of those, which is what the proof for founding needs.
2. **Nobody tells a replaced voter.** It returns with a log in which it votes, and finds that log unconfirmed for good. It would have the leader write an entry each second.
3. **It could not be an heir.** Its check at start waits for the voters that it knew, and those may be gone by then.

For the last two, a cell that meets a longer log without its disk takes a new Raft id, as an old disk does. Forgetting under a new id is always safe. It waits for that cell's map first, so that a stale voter cannot take such leavers for lost disks.

## Whether the map can change

| option | verdict, on paper |
| --- | --- |
| Count the linked voters | Wrong in the very case above: all are linked, and one waits at its start. |
| Propose nothing every 10 s | Exact, but 40 depots would keep five disks syncing and hold elections. Idle voters are meant to be silent. |
| Probe when asked | `MESH STATUS` would wait for 8 s, or give the last answer, however old. |
| Each voter tells whether it votes, and among whom; the board has their links (chosen) | Silent, and needs no majority. |

It does not know logs. So it says yes if the only voter that reaches a majority is behind the others, and they have no links among themselves. It also counts a voter whose disk has failed until Raft first tries to write there.

## Vitals

Free space changes all the time, and a look at the board walks every link. So readings have a table of their own, which passes on its news at most once a second.
A cell takes a new one at once if its state changes, and at most every 15 s if only figures do. Seven passes fit in the rest of the promised 30 s.

At first a ship told every linked depot. Among 60 idle cells on one busy disk, a ship then sent 72 B/s where it had sent 26, ten times the expected rise. A link ends after 20 s without a message, so the
readings kept open every link that the ship had ever dialed. They now go only over links that are in use.

| 8 depots and 52 idle ships, on a disk whose free space kept changing by over 1%; bytes a second, with headers; one run each | before | after |
| --- | --- | --- |
| a ship sends, and receives | 26, 48 | 45, 66 |
| a depot sends | 3,350 | 3,880 |

That is the worst case, of one reading each way every 15 s. A ship's line carries none while both disks stand still. A stalled ship sends one every 15 s, also at its quota. No larger fleet was measured.

A test that a spare link ends while the ship's disk keeps changing failed twice, and was dropped. Its premise was wrong: the build before keeps such a link open too, with other messages every few seconds. So no test guards that rule.

Readings are ordered by run and number, and not by a clock: a ship that starts on a guessed time would lose to its own old row. The keeper of a table counts the runs.
A relayed reading counts only while its neighbour still relays that cell. Otherwise two depots would outbid each other for ever once a truck had restarted and linked by itself.

A stall is measured by the cell that has the writes. The core's own list of unsent writes misses those of a ship that reaches none of their homes. A *piece* is a confirmed batch with more than knowledge in it, since a ship at its quota still sends knowledge.

Two cases are known to fall short. Both need the exact test of `MESH SENT` in place of the estimate of unsent bytes.

- A truck that reaches the core only through a ship does not hear what a home has. If it has written since its last direct link, it shows as stalled whenever the ship does, though its own writes may have arrived.
- A ship whose only linked home runs on a disk that the map lacks syncs nothing, and counts nothing as unsent. It shows 0.

## The page

- A link in the core counts at the end that tells of it. So the sound depots showed as merging for a peer on a new disk, and that one as green. The new disk now tells it.
- A ship links to one depot, and tries others once that is silent. Their rows had the time of the ship's own last link to each: minutes, or never. Giving them the time of the last link to any depot would be false for one that has been dead for days. So the page gives that time once, and none for each.
