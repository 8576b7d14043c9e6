# A token that has run twice

This follows [tokens that outlive a disk](token-receipts.md), and overturns two of its choices.

## Problem

A cell that had lost its disk asked every core cell and neighbour for its receipts, and refused unknown tokens until all had
answered. That failed both ways. A ship that was restored in the dark could ask nobody, so 100 less one order of 40 gave 20.
A ship with a new disk refused fresh tokens for as long as a neighbour was dark. No cell can tell those two apart when the
token comes. So it must take the token, and the repeat must be found later.

## How receipts travel

| option | verdict |
| --- | --- |
| As ordinary items beside their key | Deletes the most: they would resume, move, be fetched and go by courier with no code of their own. But every holder gets every item. At about 25 B each, 20,000 tokens a second on the shared stock tag are 4 Mbit/s on each ship's 2 Mbit/s link, and 130 GB after 72 dark hours. A backlog would grow with the writes and not with the keys. |
| As items in a range that only the taker and its homes hold | Costs holders nothing. But the write and its receipt then take different ways, and a disk that dies between them leaves a write with no receipt. |
| Inside frames | Atomic with their writes. But a frame cannot be cut inside a key's receipts, and every path that makes frames would change. |
| Ahead of frames, as before (chosen) | The asking is deleted: a message pair, a saved state, a field of the view and an error. |

The first three were judged on paper. A fetched key still brings its receipts, since it can be merged when its source is gone.

## How a repeat is taken back

The earlier entry rejected this, because each replica that saw both receipts would cancel, and a `SET` that had seen one run
would make the cancelling wrong. Both objections are to a cancelling *increment*.

| option | verdict |
| --- | --- |
| The taker writes the opposite amount | It cancels again after the next restore, and is wrong after a `SET`. |
| Each token's increment is a run of its own, named by the token | No receipts needed, and each read of a hot counter adds up a week of runs. |
| Each side voids the write that it lacks, and reads break the tie | No cell ever shows both. But the write that counts can change later, and a cell that decides after a fold would void the second too. |
| A *void* that names writes of one run, in a fixed order (chosen) | Any number of cells make the same item. A cut hides it with its increment, and a fold takes both in. |

A receipt goes ahead of its write, which may then be lost. So the first write in the order must have arrived before another
is void for good. The first version simply waited for that, and one of the two sides then showed both for a moment, or for
as long as the key was only read ahead. Now that side makes a void at once that names its twin, and holds only beside it.

At first a void named one write. An outbox that was sent again then left one for each order until the next fold, ten days later:

| 50,000 repeats on one counter | merge | a `GET` afterwards | metadata |
| --- | --- | --- | --- |
| a void for each write, settled one by one | 16 s | 63 ms | 3.2 MB |
| a void for each stretch of a run, settled together (chosen) | 6 s | too short to time | 122 B |

Those are single runs on three homes and a holder, on a busy machine. A stretch needs the run's state before each write in
the receipt, since a cut may fall inside it. Repeats that alternate with fresh increments still leave one void each. If only
some of a stretch's twins arrive, they show twice until the end of that frame's merge.

If a `SET` or `DEL` had seen either run, both are void. Otherwise the order would come off the new count a second time.

A receipt now carries the key and what was added where. That is read off the runs that the write touched, and not off the
command, so it is right for `JSON.NUMINCRBY` on many paths and for `INCR`, `SET`, `INCR` in one transaction.

Other commands have no inverse. They leave a note that `MESH CONFLICTS` lists. It is stored as a number's part, because
deletion, expiry and collection already carry those in keys of any type. It names the command and not its arguments, which
may be large, or belong to keys that the reader may not see.

A trap that was found on paper: a token is free again after 7 days, while a home that got the receipt in a move keeps it
longer. A second, lawful use would have been voided, which is a lost write. So receipts carry the minute, and writes between 7
days and a year apart are no repeats. Further apart, a clock is wrong. They also carry 16 bits of the command's hash.

## A receipt that stayed behind

The simulator doubled an increment in 1 of 300 timings of an old case. A link sent the receipts that its knowledge covered
at the start of their position. But a fetched key that is merged raises the knowledge over that key alone. A home that passed
such a key on sent the write without its receipt, and its peer then counted as having both. A receipt is now sent if any part
of its position has the write, and skipped only if all of it does at the peer. A test that builds this state fails without the change.

## Resuming

Receipts were sent from the peer's knowledge on, which rises only with the writes behind them. So 60,000 of them started
over at each cut, and nothing ever crossed a link that stayed up for less than 8 s. Now each page of a backlog says how far
the receipts are complete, and the receiver tells the next link. That is kept in memory: a restart costs one more pass.

Pages are also stored by column and compressed. Those 60,000 increments of 100 keys took 1.9 MB, at 32 B a receipt, and
now take 0.65 MB with their effects (one run, bytes at the relay). Of those 11 B, 8 are the fingerprint and 2.5 the run's state.

## Three races that only real threads showed

The simulator runs one thread, and passed. The fault suite, under load, counted about one repeat in 4,000 twice for good, and one
for a moment. None could be reproduced at will, so the causes were found by reading.

- A write entered the log before its receipt was filed. A link that woke in between saw no receipt, sent the write, and never
  looked there again. The receipt is now filed first.
- Saving a peer's receipts read the token's earlier writes from the store, and then checked only the unstored notes. A write-back in
  between lost one. It now reads again.
- A range began to serve before its waiting repeats were settled, and one merging thread could pass another that was settling.

## Expiry, and a `SET` that saw one run

The fault suite saw two faults, each once in about 100 dark restores. A repeat showed in the next life of a key that had expired, and a first
run showed for a moment over a later `SET`. They have one cause. "If a removal saw either run, both are void" was decided once, after both had
arrived. So it was late by one merge, blind to expiry, and missed a removal that came afterwards.

| option | verdict |
| --- | --- |
| Count a hidden run as removed when settling | Misses a deadline that passes later, and a longer life could not undo it. |
| Settle inside the merge's lock | Misses keys that are read ahead, and holders that have no receipts. |
| Give reads the key's knowledge | Exact, but every read of a number would need it, and it takes a lock that all keys share. |
| A *pairing* on the write that counts, which reads judge (chosen) | It is made before the twin arrives, and travels as data. Expiry needs no code, because reads already see an expired run as removed. |

A read must tell "removed" from "not here yet" by the unit alone. A cut shows that, and so does any later item of the twin's actor. An actor
that deletes its own run leaves only a stub, so a stub now keeps the dots of the stubs that it replaces: about 11 B for each until a round.
A round makes a pairing that holds into a plain void before it clears that evidence away.

Pairings of a stretch are joined like voids, but not across a cut or a deadline's mark. A removal that arrives later and falls inside a joined
stretch is put right by its own cell, when that gets the receipts. If that cell is spared them, the orders that it saw count after it.
