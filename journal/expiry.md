# What a deadline covers

## Problem

`EXPIRE` ‖ a write must end like `DEL` ‖ that write, but only later, and only if no longer life turns up. So at the
deadline every cell must be able to tell, for each version, whether the setter had seen it or its writer knew of the
deadline. The starting design says that writes under a deadline "name it", and does not say what happens to counters.
The executable model leaves expiry out, so all of this was reasoned first and then tested with random histories.

## What the setter saw

Sizes are counted, not measured.

| option | bytes in a deadline | work for `EXPIRE` |
| --- | --- | --- |
| the cell's whole knowledge | about 12 for each actor that ever wrote the range: over 3 KB with 280 cells | none |
| rewrite every member with the deadline | none | the whole key, and it would beat concurrent removals |
| the highest dot of each other actor found in the key (chosen) | none for a key that one actor wrote, then 12 each | one pass, then kept as an index |

## Writes under the deadline

1. **A tag in every payload**, as designed. Every type, JSON included, would have to carry and skip it.
2. **One note for each writer, written once**: "my writes from this dot on are under that deadline". It costs nothing
   more for later writes, but it is open-ended. Say B's key expires and B writes it afresh, which deletes the note. If a
   frame is cut inside the key, a peer can hold B's new write beside the old note. It hides that write, and its own next
   write deletes it for good. Rejected on that counterexample.
3. **A closed stretch of dots for each writer, rewritten with each write** (chosen; the code calls it a claim). It never
   covers a dot that was not really written under the deadline. No type knows about it. It costs one more small item on
   each write to a key that has a deadline.

## Counters

Dots alone give wrong answers, because a run is rewritten in place.

- The counter is 10, all from B. A sets a deadline while B adds 3. The run's new dot is not covered, so all 13 would
  outlive the deadline, where `DEL` leaves 3. So `EXPIRE` leaves a *mark* on each other actor's run, which becomes a cut
  at the deadline. An index of the runs that have passed their marks keeps a repeated `EXPIRE` from reading the key.
- B then hears of the deadline and adds 500. Extending the run would put it under B's claim, and the 3 would be lost. So
  a writer extends only a run that is already covered, and otherwise starts another.

## Deadlines that cover nothing

`DEL` ‖ `EXPIRE` leaves a deadline on a key that does not exist, and the next `SADD` would have fallen under it. A
deadline that would take nothing that shows is therefore void, and the next write removes it. The first version of that
rule had a hole: a deadline that arrives ahead of its key's members, in a frame that was cut, also covers nothing yet.
The rule now applies only once the cell's knowledge of the whole key has the deadline's dot.

## Deleting only when something is written

This was 0.2.0. [longer-lives.md](longer-lives.md) has what replaced it.

The first write to an expired key deletes what is covered, and that deletion beats a longer life at a dark cell. So it
is put off until a command really changes something. `SREM` of a missing member or a refused `SET XX` leaves the key
alone. For the same reason `EXPIRE k 0` sets a deadline and does not delete.

## A wrong answer that the fault suite found

A ship adds `doomed` to a set under a deadline, in the dark. The set expires. The core adds `fresh`, which first deletes
the deadline. After the merge the ship's claim named a deadline that was gone, so `doomed` came back for ever. We had
seen this case and written it off as `DEL` ‖ a write. It breaks a plain promise, though: expired data stays expired.

A claim must tell a deadline that was *deleted* (its writes still end) from one that was *replaced* by `EXPIRE` or
`PERSIST` (its writes were concurrent with that, and outlive it).

| option | cost |
| --- | --- |
| the deletion leaves a tombstone that names the deadline | a rate-limit key that restarts every 10 s gathers 26,000 of them while one cell is dark for 72 hours |
| the claim carries the time, and each deadline names the first of its line (chosen) | about 12 bytes more in a deadline that replaces another, and 20 in a claim |

A claim whose line has no live deadline now ends at its own time. Dots alone could not say whether a new deadline had
replaced the old one or merely followed its deletion, since one actor may have written all three.

## A longer life that was deleted

B adds `n` in the dark, under a 10 s deadline. A extends that to 100 s and then deletes the key. Nothing was left of the
longer life, so `n` ended after 10 s: a saved write lost. The same happened when the two deadlines were concurrent and
either was deleted. Only the deleting cell knows of the longer life, so it has to leave something after all.

| option (the notes were built, the rest reasoned) | fault |
| --- | --- |
| a tombstone for each deleted line | the 26,000 above |
| one vector of replaced deadlines for each key | it cannot tell a line's last deadline from a replaced one once a later line is noted, so expired data comes back |
| exact notes, at most 16 (0.1.0) | beyond 16, the write ends at the deadline it was made under: a saved write lost |
| the same, but sparing every write that no note explains | expired data comes back |
| exact notes, all of them, in tiers (chosen) | about 50 bytes for each changed-then-deleted life while a replica is dark |

A deadline that is the first and only one of its line leaves no note, which covers `SET EX` and fixed windows. A note
goes when every replica has reported from beyond the latest time in its line, since no write can be made under it after
that. So a deleted session key keeps a note about as long as it would have kept its value. A deadline that shortens a
life, and a `PERSIST`, now end with that time; other payloads are as they were. A claim also never shares a deadline
that is earlier than the one it was made under.

## Removing a deadline ahead of its members

The deadlines are a key's first unit, so a cut frame brings them first. A write to the expired key, or a `DEL`, removed
them, and the members that came next lived for ever. Keeping the deadline until the key is whole would mend only the
first write: the `EXPIRE` that usually follows would replace it and adopt the dead members. So whatever removes a
deadline or claim leaves a claim for each stretch of dots that the cell has not yet seen over the whole key. Once its
time has passed such a claim names no line, and nothing revives it. Before that, a longer life still overrules it.

## No bounded summary is exact

The deleting cell cannot know which of the key's deadlines a dark cell last heard of, since it may have heard through a
neighbour. For each one, the answer depends on whether it was replaced or was the last of its line. That is a bit for
each life at the least, so the cap had to go. What could be bounded is the work. Notes lie in tiers of 8, 32, 128 and so
on, each a part, so a new note rewrites a few hundred bytes on average, and the large tiers are stored apart from the
row. A `DEL` of a small collection removes it member by member, because clearing the key would send all notes again. A
claim reads the notes only if no live deadline decides it.

## Three smaller wrong answers

- A deadline that was removed ahead of its members left claims, but claims did not make marks due. A mark carries the
  dot of its `EXPIRE`, which such a claim covers, so a mark is now also due when its own dot has ended.
- A key that held only a write with its own time showed that time in `TTL`, and the next write made it -1. That write now
  joins the claim's line and time. Setting a real deadline there was weighed: it would count as an `EXPIRE`, and spare
  a third cell's writes under the old one.
- `SET 100` ‖ `DECRBY 3` gave 97, and then 100 at the old deadline, while `TTL` said -1. `SET` is now a `PERSIST` first.
  `SET … EX` is not treated so: it would keep one line for a cache key's whole life, whose deadline lists every actor that
  ever refreshed it.

What is left is a rule and not a fault: after `DEL`, `SADD x` ‖ `SADD y` under the old deadline, `y` ends and the key does not.

## Folding under a deadline

A fold counts while its anchor is live, so it is enough that the anchor ends when the runs would have.

| option | result |
| --- | --- |
| the keeper claims the anchor, like any write | Built. A test that plays one random history with and without rounds failed within 140 seeds: a claim that met a `DEL` lingered and tied the next deadline to the old line. |
| the anchor names one run's dot, and ends with it or with its own (chosen) | It writes nothing to the deadlines. |
| two folds, for what ends and what outlives | Not built. It would also fold a counter that was raised concurrently with its only `EXPIRE`. |

The failure of the first option was a fault without rounds too. A new deadline took over the roots of claims that had
been spared, so the note of an old `PERSIST` spared writes under the new deadline.

The same test then failed once in 10,000 histories, and once in 20,000. First, an `EXPIRE` did not note the deadlines that
its claims named, and had seen them only by way of a stub that a round removes. Second, the keeper judged a number by its
own latest deadline, while a dark cell still had an earlier one that had missed the anchor. So the judging moved to a
pass of its own before the last roll call, which hands that state to every replica.

Comparing conflicts as well found a false one, once in 44,000: expiring some other write left a stub beside a live anchor.
And the fault suite found a silent wrong answer: a cell that was retired for longer than the horizon set a deadline, the
fold's anchor was outside it, and the expired increments came back. No deadline from inside the horizon can pass and
leave a fold standing, so such a fold now gets a stub and shows as a conflict. 100,000 histories pass.
