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

At first it knew no logs, and so said yes if the only voter that reaches a majority is behind the others. A reading now has the end of its voter's log.
Readings of one change arrive up to 2 s apart, so asking that the voter in reach could itself be elected would say no after each change. It is enough that it has a link to one that could.
Where the voters all have links, the longest log always can. A star of five with a stale hub had not shown the fault on real cells: the hub carries links between homes of one slot, and a leader brings it up to date. So the test has one copy, and is simulated.

It also counted a voter whose disk was full, until Raft first tried to write there. `writable` is no test for that, since it turns false while there is still room for a vote.
So a voter that is not writable writes Raft's file again, unchanged, every second or two, and does not count while that fails. A sound voter still writes nothing: a file that comes and goes would trip whoever copies its folder.
So a disk that fails under an idle cell shows only at that cell's next write, which is at most a minute away.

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

The estimate of unsent bytes gave two wrong answers. So a range that no link carries, or whose neighbour is stalled, now goes by the exact test of `MESH SENT`.

- A truck behind a stalled ship showed as stalled, though its own writes had arrived.
- A ship whose only linked home ran on a disk that the map lacked showed 0.

A test of the first found a third. A ship at its quota offers no way to the core, so the truck behind it took itself for dark and showed 0, while the core heard it.
A reading now says whether its cell has a link to the core. Believing any stalled neighbour instead would let two dark ones keep each other stalled.
The truck's own row goes by the same word. For a second or two after a start, that may be the one that it had saved.

## The page

- A link in the core counts at the end that tells of it. So the sound depots showed as merging for a peer on a new disk, and that one as green. The new disk now tells it.
- A ship links to one depot, and tries others once that is silent. Their rows had the time of the ship's own last link to each: minutes, or never. Giving them the time of the last link to any depot would be false for one that has been dead for days. So the page gives that time once, and none for each.

## Attempts to break it

These ran on eight real depots in three zones, or five, that give one up after 6 s. Each confirmed change was a `HOLD` of a tag of its own. At the end every depot had them all, with the same version, voters and homes.

- An heir was killed as soon as it was named, twice, and an old voter came back with a wiped disk.
- Three of the first five voters were restored from backups of before a replacement, apart from the rest. They made no change.
- Two replaced voters were apart, three of the new ones were killed, and `MESH RESTOREVOTERS` was sent. Then all came back.
- The voters were cut into a star, a star with a stale hub, and two halves with a bridge.
- Three random runs had 18 kills, cuts, wipes, restores and returns of voters each, beside 231 confirmed changes. Of 384 versions that were sampled, none had two sets of voters or homes.

`map_can_change` agreed with a real change at every depot, 25 to 35 s after each of the fixed faults and twice in each random run. So did `slots_short_of_copies` with a count, wherever the cuts were whole.
Under partial cuts it counts a home that is reached only through another depot. `MESH RESTOREVOTERS` in the very midst of a replacement was not tried.
