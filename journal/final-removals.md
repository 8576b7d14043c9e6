# A removal that holds

## The problem

A new user closed a road, cancelled a shipment and dismissed a crew member at a depot, after a dark ship had made routine writes to each. Five of five removals were undone by the merge, and
none was listed. That is the one rule at work: a removal takes only what its cell had seen. `MESH FINAL` is its one exception, and `docs/merging.md` has its table.

## The design

A final removal is the plain one, and a *seal*: a version beside the place. A place with a live seal reads as absent. A write that gives it a value first removes the seals and the losers that its cell has.

So nothing compares dots or clocks. A write that has seen a seal has removed it, and so any value beside a live seal is concurrent with it. The merge rule, frames, the log, the store, couriers,
backups, fills and reading ahead got no new code. Losers stay where they are, and `MESH CONFLICTS` lists them as it does a hidden type. When another cell ends the seal, they simply show, which gives the table's 11.

| question | chosen | rejected |
| --- | --- | --- |
| Where does a member's seal lie? | In the member's own unit. The stored index is derived unit by unit, so counts, ranks and reverse edges are right with no new tally, and none was free. | In a unit of its own, behind a screen as erasures are. A screened key has no stored index, so one closed road would make a large graph build its orders in memory. |
| What kind of part is it? | One of the unit's counts, with a name that no number has. Plain removals, deadlines and erasures pass over counts, and the numbers' code passes over what it cannot name. | A plain part, or a new role of a number. Each needs an exemption in about ten places, and a missed one would take a seal silently. |
| How does `DEL` keep members' seals? | It removes members one by one, or erases a large key. One more unit says that members may have seals, so other keys are still cleared with no scan. | Clearing the key and writing the seals again, as is done for cuts. A seal with a new dot is concurrent with the write that has ended it elsewhere, and hides that. |
| When does a command end a key's seal? | At its first `put`. Until then it reads a blank key. | A rehearsal on a blank key, to see whether a value results. Commands on several keys open each more than once, and pops tell their cell of what they take. |
| How is the command known? | The three words become one when the request is parsed. The command keeps the wrapped one's name, so rights, splitting, tokens, redirects and scripts need no case for it. | A builtin that calls the data path, with a case in each of some twenty places that look at a request. |

## Collection

A round's *stable* knowledge is what the interface asks for: every replica has reported it, has delivered what it had written before, and a horizon has passed. So a round removes stable seals.

Where something has lost, it must stay hidden and listed. The keeper could copy the losers into notes and remove them. But that write is concurrent with a clerk's who reopens the road or clears the conflict, and the
notes would outlive that. So the seal stays as the losers' marker, the round notes the time beside it, and 30 days later both go. The difference shows in one history only: a disk that is older than the horizon
brings a write to a place that has listed losers. It loses too, where it would have shown.

The 30 days count from that round and not from the removal. Otherwise a ship that was dark for three weeks would have its losers removed as soon as the horizon had passed. A round folds no counter that has lost, since
the listing would then name the keeper and not the ship.

## What the tests found

- `SDIFF`, `SINTER` and `ZINTER` took any stored unit of a set for a member. The table's tests found both places, and the model now compares 34 reads with those of a cell that was simply given the result.
- An element that a pop had taken in vain went back by a plain push, perhaps days later, and so ended a `FINAL DEL` that no client had ended. It now yields to a seal.
- A second `FINAL` that cleared losers was announced as a deletion. A seal now names the one that it replaces.
- The first version took a large key with seals for one with a deadline, and looked at each seal whenever the key was emptied. The index now lists the seals with losers apart.

`random_finals/model.rs` keeps every operation with its past, for five types, restores, erasures and rounds. `twins.rs` runs all eight types, deadlines and undeletes beside cells that get only plain commands. The simulator's oracle has the rule a third time, and the trial `finals` checks real cells under faults.
With plain removals in its place, 317 of that trial's 7,980 checks fail.

The twins at first differed in about one history in 25,000. The tests run the first 1,500, and those below that are mended.

- Seed 23266 was a bug. A member's seal left its type's tag on the key, so a list's last pop deleted the key to keep that type from surfacing, and cleared the list's conflicts with it. It now does so only for a deadline or a type that shows.
- Seed 25541 was the twin's fault. The plain removal of a counter stores a record, and so is a write, which moves its cell's earlier writes under a longer life. A counter that has lost does not show, so its removal is no write of that kind,
  and the cell's outcome is the one of the four rules of expiry. The twin now clears such a counter in that way too, and no step is left out for it.
- Seed 46914 was a bug. `JSON.SET` looked for increments to reset while it still saw the blank key, and ended the seal only with its first `put`. So it left no stub, and the increments of another cell's concurrent `undelete` were added to it: 33 for 22. A document's writes now end the seal first.
- Seed 60518 was a bug of `undelete`, with no seal needed. A dark assignment takes the saved increments that it had seen, and a cut tells which. But their writer deletes that cut when it next counts, and they then counted on top: 121 for 120.
  The twin was right by luck, since clearing a key writes its cuts anew. An undelete now does that for the cuts that it needs.
- Seed 184202 was the twin's fault. Concurrent removals left an empty document, which nobody had written, and so is not listed. That no empty one is listed was a wrong guess, which seed 105497 refuted.

The twins of whole keys still differ in about one history in 20,000, as in seeds 92881, 119059, 123393, 149092 and 162642. Each has an `undelete` beside a concurrent deadline, which in the cell also ends a value that has come back.
A deadline covers each writer's dots up to the highest in the key, and a saved value falls under it if its old dot does. The manual says so. The cell has dots that its twin lacks: a seal's, or those that are erased but still stored.
Any remaining write of that cell would do the same in a plain key. That was traced in 92881. The others were only read, and have that shape. An exact twin would need the same dots, and would then be no independent reference.

## What it costs

Instructions for one command in a replica on a memory disk, by callgrind on the quick profile, for keys with no seal. The bytes stored are the same.

| | `GET` | `SET` | `INCR` | `HGET` | `HSET` | `HINCRBY` | `SADD` | `SCARD` | `ZADD` | `ZRANK` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 5,021 | 9,029 | 14,423 | 5,169 | 10,966 | 16,366 | 10,001 | 5,005 | 12,423 | 7,464 |
| after | 5,106 | 9,125 | 14,658 | 5,226 | 11,095 | 16,613 | 10,167 | 5,020 | 12,621 | 7,522 |

That is 0.3 to 1.7% more, and includes other changes between the two commits. No lookup is added: the key's tags, which every command reads, say whether it has seals.

With 30 members among 100,000 seals, random members, scans and `DEL` first took 37 to 127 ms, since they stepped over every seal. They now use the names that are kept for deleted counters, and take about 0.2 ms.
`MESH CONFLICTS` still walks them, in 100 ms.

## Choices that the wording left open

- A full disk takes it, as it takes the plain removal and `EXPIRE`, though it adds a record.
- A member that ends a seal falls under its key's deadline, like any new member.
- `SET` with a deadline in the past is a removal, and ends nothing.
- A stream that has lost and has no entry is not listed, as when another type hides it.
- redis-py's cluster client takes the word `FINAL` for the key of `MESH ONCE token MESH FINAL …`, and goes on doing so after `MOVED`. A key spec can name only one place, and `movablekeys` would cost every token a round trip. So the three words are also taken as one.
  With that flag, 1,000 pipelined tokens took 0.19 to 0.23 s on loopback against 0.11 to 0.15 s, and each depends on the client's default node. Answering `ASK` in place of `MOVED` would route it, but in a pipeline it would then run after later commands on its key.
- `STOCK.ADD` ends a key's seal. The cells' own moves of shares do not.
- A final removal over keys at several cells runs in parts, as `DEL` does. Stock at the cell that is asked stops all parts. Stock at another stops only that part, and the reply is `UNCERTAIN`.
- A merged change must be looked up before it is announced, to see whether it has lost. That happens only for keys that have a subscriber.
