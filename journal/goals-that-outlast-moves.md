# Goals that outlast moves

This mends the lost goals of [late-replies-and-stale-answers.md](late-replies-and-stale-answers.md).

## Problem

`cellmesh faults --duration 1s --only long-backlog,move,split --seed 29372` found stale reads in nearly every run. The depots
were short of CPU in it, and six fixes that came from reading the code had not helped.

## How it was traced

A debugging build printed each write that left a cell's reach without having arrived, with the state of every link. All were
lost exactly when a handed-over goal lapsed, 16 s after a move, while the ship's new link synced the span and had not spoken
for it. A second build printed the queues of such links. The ship's fetch lane held the same 17 kB for over 16 s.

Forwarded requests had filled the ship's line. They are not paced, so the pacer's window stayed shut, and goals shared the paced
lane with fetched keys. The earlier guess was half right: the lapse was the fault, but the ration of announcements played no part.
CPU was a wrong lead too. Reading ahead took 16% of the depots' time, and `Reach::update` under 1%.

## Options

| option | verdict |
| --- | --- |
| An unpaced lane for goals | Done, but it only makes the fault rarer. A relay's buffer or a starved cell can still delay a word without bound. |
| Keep a handed-over goal for longer | Still a timer. A ship that goes dark after a move would block reads for that long. |
| Goals that only grow, named by their origin, and a flood of which cells are linked | No handovers at all. But every ship would hear of every other's link, and idle links could not stay silent. On paper. |
| Goals that stay until a retraction comes | Around a cycle a retraction races with the goal that it retracts, and a missed one blocks reads for ever. On paper. |
| Flood every ship's goal through the whole core | Each depot would work out the goals of all spans. On paper. |
| Pass lateness on, and have the ship speak on its old link until a new one has | Chosen. `ahead/src/goals/mod.rs` has the three rules. |

A timer remains, for parking, but it can no longer lose a goal. It is 16 s, and any link that is 10 s slow to speak for a span stops
default reads there, at every replica. Announcements carry the sender's clock, since one that waited in a queue is as bad as one
that was not sent.

The ship between homes has tests again (`sync/tests/links/handovers.rs`): a congested line, a home with no CPU, a home that hears of
the ship late, and seeded mixes of these.

The fault suite still found stale reads at a ship, in one run of five or fewer. There were two ways. A home drops a span a moment before it takes it off its links. An announcement
in between spoke for the span and named nothing, so the ship had no goal to park. A peer's own writes cannot go out of reach while its link
works, so those are now parked whenever they vanish from its goal. That cause was inferred from the times, and then shown in a test.

The runs failed again, and a debugging build showed the other: a ship with no goal, nothing parked, and a new link that had not spoken. A doubt
belonged to its link, so each move gave the next link 10 s of its own, while the parked goal lapsed. A goal now stays parked while any link towards the
core has yet to speak for its span. And a span that was left unspoken for long, or since a return, counts as new to the cell until some link has spoken.

## A wrong turn

At first any late word kept parked goals. A storm of 70 cells then refused up to 10,000 reads a second after moves. A cell that
answered a fetch waited for all that its goals named, also for parked writes that only the asker could bring, and the asker waited
for it. That had always cost 16 s, and now some ship was always late. A fetch is now answered once each link has answered, and only a
link towards the core keeps a goal parked.

## Faults that were not about goals

The simulator's stale `STRICT` reads had their goals. Their evidence was wrong.

- **A list with a hole** (seeds 8017759 and 9203767). A page came while its span was off the link, and was set aside. The next page listed the
  same writes without the marks. Each page now names the writes that it builds on, and counts only where those are known or listed.
- **A fetched state from the past** (9212039). The ship had said "same" after adding and removing a member. Another home then supplied a state
  with that member. Only frames were held against earlier answers. One rule now covers frames, states and new answers, under the key's lock.
  A refused answer is asked for again as frames, because a home in between would repeat it.
- **A read that waited for too little.** A test of that rule failed with the rule in place. A `STRICT` read waited only for what its key lacked
  when it came, and was then served though an earlier answer had been taken back. It now holds its key to the whole goal.

Keeping a state for every answer would end the last two kinds of fault. But unchanged keys would then enter sessions' needs, and be merged when their ship goes dark.

8,000 seeds that all had backlogs, with more moves, more reads and delayed fetches, then showed no stale read.

## Reads that were refused early

A write that a cell found in its own knowledge was due after 44 s: 6 s of margin, 5 s because knowledge was dated that seldom, and 5 s for
links that it had crossed unannounced. The fault suite saw such reads refused 52 s after the write. Knowledge is now dated every second, and
the margin serves for those links too. A write that spends over 5 s on three links, each just too quick to announce it, and then a
minute behind a backlog, could be due a few seconds late. Measuring each link's delay would close that, at six comparisons for each announcement.

## What silence still hides

An idle link announces nothing, so its peer cannot tell that a first word is late. If a burst fills a relay's buffer just before the first
write after a pause, a `STRICT` read can miss that write for as long as the buffer holds. Words on idle links would cost a ship about 20 MB a day.
