# A connection keeps its deadline by itself

## Problem

Depots answered after 4 to 16 s. A stock client then sent its write again, and an increment counted twice. Three earlier fixes had not
ended it. The suspects were locks held by merges, the hold on writers, and waits that add up.

## The trace

A debugging build had two watchdogs. One took the stack of every thread when a command thread, the links' thread or the log stood for 0.7 s. The
other printed the states of each connection that owed a reply for over 3 s. It ran the three failing fault runs on machines with 8 cores, at a load of up to 47.

| cause | seen as | mended by |
| --- | --- | --- |
| A command waited here, and was forwarded in the very turn in which its time ran out. The alarm was in the past, so none was set. | 9, 10 and 16 s | the clock always names its next turn |
| A refusal needed the router, the home, and the router again. The cell's own replica was never given up on. | 3.3 to 4.7 s | the connection answers by itself |
| `MESH CHANGES` made a write-back on a command thread, and `WAIT` compared knowledge piece by piece. | stalls of 0.7 to 2.2 s for all on that thread or stream | streams of their own; another thread takes over from a stuck one |
| The hold on writers was on in runs with a backlog. | waits, then `BEHIND` | [slowing writers](slowing-writers.md) |

The worst was none of the suspects. The session tests could not see it, since their world polled every connection at every step. A command waited for a key's lock
in only one of the stacks that were read.

## Options

| option | verdict |
| --- | --- |
| Mend the alarm, and go on asking the router to fail what is overdue | Any thread on that path can still make the reply late. Not built. |
| Send each request's time left along, so that the home refuses by itself | One hop less, but a bulk reader's renewals must then reach the home too. Not built. |
| Two alarms at the connection: ask for refusals, and 0.25 s later answer for the rest (chosen) | Five of six runs had 1 to 14 late replies before. With this alone, two of six had one. With all four mended, none of eight had any. |

Giving up needs nothing to be outstanding but the replies themselves. So the count of outstanding jobs is gone, and with it the special case
for a job that nobody waits for.

A reply that waits for the log has been made already. Its place in the buffer is noted, and an error is put there: `UNCERTAIN` for a write,
`BEHIND` for a read.

What is left: a command that blocks its own connection's turn, on a lock or a cold read, cannot be answered for. The longest seen was 0.7 s, but for `MESH CHANGES`.

## go-redis

It gives a whole pipeline 3 s. One clock for every pipeline would refuse a bulk load on a slow link, and 1,000 small reads through a ship, which take
five round trips. So one clock applies only where a resend does harm and could be avoided: the pipeline has a write, it is under 64 KiB, and the
client has not named a library that times each reply. With go-redis 5 and twenty `STRICT` reads behind an increment, the old code timed out and the new does not.

## Hanging up

`nc` closes its side right after its request, and a client that has given up does the same later. A cell that was paused finds both request and end
in the socket at once. The kernel has the time of the last data and of the last packet, and their difference tells the two apart.

## What went wrong

Once a wait has run out, the rest of a pipeline waits no more. Applied to a field cell's busy disk, that refused held writes behind a slow
read in five of six runs. Such a write now waits until the second alarm.
