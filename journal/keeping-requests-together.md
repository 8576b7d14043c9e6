# Keeping forwarded requests together

## Problem

In the storm a request cost a depot 100 µs, against a roofline of 15. These are shares of a host's samples in the calm, on 40 sound machines. The command threads had 49%.

| part | % | why |
| --- | --- | --- |
| running commands, with their reads of the store | 9 | |
| the router | 10 | Links and the dispatcher took its lock in turn, from several threads. |
| links: sockets, TLS, framing | 11 | 15,000 packets a second each way. The machines' tunnel took another 20%, mostly by packet. |
| clients: sockets, parsing, replies | 8 | Nearly every answer gave its connection a turn. |
| the rest of serving peers | 6 | Reports took a third of it. |

No function of ours had 0.6%. Each step cost about a microsecond, since it met cold caches or lines that another thread had just written.

## What kept them apart

- **Streams.** A session kept its stream until it had nothing under way, which a busy one never has. So each link used all four, each with its own messages and its own reports.
- **Teams.** A slot with two homes in one team, or with ten homes, ignored teams. So did one whose homes were all among the first twelve cells, and the balancer. A link outside the team takes two packets for each request.
- **The beat held only the socket.** The router still ran for each letter and each message, and each message woke its link, which then found that it had to wait.
- **The beat ended when it was needed most.** A cell that is held up sends few batches, so its links did not count as busy. While slots moved, two fifths of the answers were taken off the beat.
- **Every answer had a report,** since some other key of its range had always changed. The asking cell then built a sighting of it.
- **A range that was cut up was reported whole,** in up to 64 stretches of 280 actors each. The first time there was no limit, and messages took megabytes.

## What was built

[The manual](../docs/forwarding.md#among-many-depots) has the design. These are quick builds on four processors of a crowded machine, three runs each in turn:

    cellmesh-scale --core 12 --rate 15000 forwarding --round-trip-ms 16

| build | µs at the depot with the clients | µs in all | its writes, thousands a second | p50, ms |
| --- | --- | --- | --- | --- |
| before | 52, 56, 55 | 157, 164, 158 | 6.6, 5.7, 6.6 | 25, 33, 30 |
| a stream for each leg, the router on the beat, and no report for an unchanged key (`796ab293`) | 44, 45, 47 | 143, 142, 154 | 4.8, 4.7, 4.2 | 26, 30, 39 |
| and a beat of 4 ms while answers are slow (`72c27fdb`) | 40, 42, 42 | 132, 133, 138 | 3.5, 3.7, 3.2 | 28, 35, 49 |

An earlier set of three gave 46 to 53, 40 to 41 and 38 to 45 in the first column, so the last step is near the noise. With a round trip of 2 ms and 12,000 a second, the first step gave 41 to 45 against 42 to 51.
**The parts of a step were not timed apart.** Twelve depots have no teams, and one loop was enough, so neither teams nor the placing of streams show here. Six depots with no delay keep no beat, and ran flat out as before, within a wide noise.

Each of these is one calm on 61 machines. Their hosts withheld about a fifth of the time, and the builds, which also recorded slow turns, differ in more than this. So they show a direction only.

| build | the command threads' ms a second | the same over the load's own | their ms waiting for a processor | packets a second | the core's processors |
| --- | --- | --- | --- | --- | --- |
| before | 1,751 | 3.1 | 1,360 | 7,900 | 106 to 108 |
| with teams and the first step, but a beat that ended in stalls | 1,665 | 3.0 | 1,153 | 10,300 | 101 to 106 |
| with all | 1,642 | 2.8 | 1,001 | 6,800 | 104 to 106 |

The first sent fewer packets than on sound hosts because its loops were late. **So the command threads became 6 to 10% cheaper, and a whole depot hardly at all.** All three refused requests in the calm, and the new builds still collapsed once slots moved.

## Options

| option | outcome |
| --- | --- |
| A router for each range or link | Not built. A session's order spans both, and floors are the whole cell's. On the beat one thread runs the router, for a quarter of a processor, so links no longer meet at its lock. |
| One stream for all | It gives a heavy link one thread. Filling each in turn gathers as well. But a stream that waits for a cold key now holds up all of a depot's sessions at that home, and not a quarter. That was not measured. |
| Make a write's report after its sync, with no lock | The cell may have dropped the range by then, and would report too little. |
| A longer beat than 4 ms | A peer with a shorter one would take the silence for a lull. |
| A beat in small clusters | Not built. It slows clients that wait for each reply, and [telling those apart](loops-on-a-tick.md) gained nothing. |
| Share a loop at 50%, and not 90% | On 61 machines the waits grew. |

The first benchmark showed no gain at all. It had shaped its lines after the links were up, and a link keeps its least round trip, so there was no beat.

## What stands in the way

With all of it, the command threads have 45% of a host: commands 10, the router 8, links 9, clients 7, the rest of serving peers 5. That is 56 µs for each request of a depot's clients.

- **Bytes.** A request and its replication move 1.3 kB, and a reply is copied ten times between the two clients' sockets and the store. Copies and the allocator take a tenth of a host, so fewer packets gain little more.
- **Steering** is in use for most ranges once some hosts limp. Its lookups, floors and needs take about 4%.
- **In a collapse** the largest parts here are looks at held requests, and checks, whose answers carry all of a cut-up range's knowledge.
