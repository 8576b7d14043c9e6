# Metered links

**Problem.** `sync_limit` needed a visit to change, held for each link alone, and left forwarding out: under 5 kB/s one `SCAN` took 4.2 MB in a second. There was no quota.
A `GET` of 2 MB at 2 Mbit/s failed every time, and each try carried all of it.

## The rate

It is enforced where bytes leave for the socket (`net/meter.rs`), so every lane counts, and all above it sees just a thin link. Control messages and words are counted and never held, since late words make reads wait.

A ship has several links, and their depots know nothing of each other.

| option for what the ship receives | why not |
| --- | --- |
| Read the sockets slowly | Words would queue behind megabytes in the buffers. |
| An equal share for each link | A backlog comes over one link, and would get a fortieth. |
| Credit | It costs packets, and a round trip before each reply. |
| **Tell every depot one rate, which falls with the ship's debt** | Chosen. It rides on acknowledgements, and needs no account of links. A model with 1 to 40 depots and 1.2 s of delay averages 90 to 105% of the rate. |

## The quota

The ship counts, since only it sees all its links. The quota saves money and is no guard against a thief.

| option at the quota | why not |
| --- | --- |
| Stop frames, and go on fetching keys that are read | Reads at any depot would spend the ship's money without bound. |
| Stop both, and refuse the reads | One ship's quota would refuse reads of a shared tag in the whole fleet until midnight. |
| **Take the ranges off the links** | Chosen. A write is in reach only by links that may carry its range, so every promise holds as it does in the dark. |

The first build refused reads of a paused range at every other replica for good. A ship goes on naming a backlog to its old home until another link takes the range, and none did.
Reading ahead now leaves paused ranges out of all that it tells the core.

A home that is catching up asks its holders what they know, and then waits for that. So a ship answers no such question for a paused range, and ends a link on which it has.

## Large reads

A reply cannot outlast its deadline, since clients send again after 5 s. Keeping the late reply for the next try would give an old value.
So the next try runs at the home as usual, and the link names the chunks that it has carried before (`forward/repeats.rs`). That needs no knowledge of commands, and also covers a value that has changed a little.
