# Telling a clerk that a write has reached a depot

## The problem

`WAIT` was the only way to ask, and it was wrong both ways. In a dark convoy it gave 1, since a neighbour counts. Behind 20 MB of photos at 2 Mbit/s an urgent order
arrived after 0.5 s, and `WAIT` said so after 81 s, since it covers all writes. Nothing listed the unsent keys.

## What a key's changes are

A live version carries its dot, so a write needs no record: the key is compared with one knowledge, *homed*, which is all that the cell has heard homes to have.
A replaced version needs none either, since whoever has the later write has seen it. Only a removal leaves nothing to compare.

| where unsent changes are kept | why not, or why |
| --- | --- |
| a row for each unsent key, as an outbox | Each write in the dark would write two rows, and each confirmation delete one. |
| the two journals, with history for the last 2 s, as `MESH CHANGES` does | A key's answer would walk history and decode sections. The journal of removals names each member, and shares its 512 KiB, leaf by leaf, with removals that were sent long ago. So it forgets well before the unsent names fill that. |
| **the key itself, and a list of the names with unsent removals** | An answer is a cache lookup and a map lookup. A write does nothing new. The list takes the epoch's removals, which the journal gathers anyway, when a client asks or the epoch ends. |

The list is saved in each batch, as a page of what it has gained, so the log's replay brings the rest. Its head names the batch. Release 0.7 ignores these notes,
and a cell that comes back from it finds the head stale and reads the journal instead. That is why they do not wait for the upgrade's finish.

The simulator's check found one fault, in 3 of 1,260 seeds: the list kept the removals of a range that was dropped, and a ship that came to hold it again would have said 0 and listed nothing.
A removal now counts only while the cell's knowledge has it.

A large key is not scanned: its units that the store lacks are looked at, and then the journal of writes. A walk takes its candidates from the same three places, and asks of each what `MESH SENT` would.

## What counts as homed

- What a home confirms, and what its own frames show, before they are merged. So a write that comes from the core is never unsent for a moment.
- Every write of a core cell, by its actor's name. Without that, an expired key's deletion that came through a neighbour would take the tick away until that neighbour's word followed.
- A home's courier file.
- The answers to a question, below.

It is saved at most every 2 s, riding on another commit, and before any reply of 1. So a tick outlives a crash.
The older note of what the core has confirmed could not be used: with no note it guesses that the core has all others' writes, and `courier pack --changes` must not go by a neighbour's word.

## Hearing in time

Confirmations alone are late whenever the write went another way than the link's own backlog: by courier, through a neighbour, or to another home.

| design | cost |
| --- | --- |
| Homes keep telling each ship what they have | A vector for each range and second on every link, also calm ones, which their frames already carry. |
| A ship asks about each dot | A question of the size of its knowledge every few seconds, for as long as a backlog lasts. |
| **A ship names the actors that it waits for, and is told each rise** | Nothing on a link that confirms within 1.5 s. Otherwise one short question, and an answer each 1.5 s in which something has risen. |

A neighbour answers from what it has heard, and passes the question on with a count of hops, since it may not have the writes itself.
Its word counts only for writes that the asker already has, so a thief cannot tick those of the future.

## `WAIT … CORE`

A plain `WAIT` does not count the cell that saved the write, and `CORE` keeps that. So a forwarded write gives 2 of three homes.
A home that has forwarded a deciding command to its leader must not count itself, and would never pass 1. It counts the leader in its own place.
A cell with no link to a home asks its linked neighbours. Each knows of the one home that it syncs with, and [passes the question on](bugs/sent-2-homes-beyond-neighbours-count-as-one.md) for the others.

## What is not as worded

See [sent-1](bugs/sent-1-a-neighbours-removals-have-no-names.md). A dot was no proof [where a cell forwards](bugs/open-merging-2-a-restored-truck-ticks-early.md), or [after damage](bugs/open-reports-12-a-lost-value-gets-its-tick.md). [A second look](trying-what-is-sent.md) mended the rest, and has the costs.
