# A pledge lasts until the reply has left

**Problem.** Testers lost jobs of 0.8.0 in five ways that took no fault, or only a lost answer. A review named the common cause: a pop's fate was read from the text of its reply, at the moment when that was made.
So each other way to answer, or not to answer, lost the element, and nothing was logged.

**Decision.** Three points, each of which every pop passes.

| point | what it keeps |
| --- | --- |
| `Entry::pop_unit` | The pledge is what was removed. |
| `UnsentClaims::settle_before` | Elements are given when the socket has the reply's last byte. A claim that ends in any other way is an orphan, because dropping it makes it one. |
| `Executor::end_pledges` | A pledge ends with a reason, and a loss is logged and counted. |

## A reply that does not fit the buffers

| option | result |
| --- | --- |
| Close the connection, and let the pledge return the element | Right for pledged pops. But the worker is closed at every job while slow clients stay, and `SPOP`, scripts and a ship's own pops still lose theirs. |
| Refuse pops while the buffers are full | A cell does not know the size of a forwarded reply beforehand. One client that never reads would stop all pops. Not built. |
| Spare such a connection for as long as it reads | It needs a timer, and bounds no memory. Not built. |
| **A reserve of a quarter for connections that owe such a reply** | Chosen, together with the first. Readers of other replies cannot use it up. |

## Pieces

Each piece has a token, so a restart repeats none. The first keeps the token of 0.8.0's whole return, with another digest. A return that 0.8.0 made before it crashed is so told from a first piece.
Rewriting the pledge after each piece would have cost the square of its size. A small note counts them instead, from protocol 9 on.

## Wrong guesses

- Making an orphan of every error looked safest. But a dark ship refuses thousands of pops a second, and each would have left a note. An error now counts as doubtful only if its job has written.
- A hang-up behind a wait first disowned all of the connection's pops. That cut the output of a client that had only closed its side, while its later commands still ran.

## The simulator's play of jobs

Seeds never sent a pop through a connection, so none of these bugs could show there. `seeds --jobs` now does. It cannot name the elements that went with a dead cell, so it counts how many its pops could have taken.
Its first version pushed 100 jobs a second over the links of seeds that carry one frame in a round trip. Two of 18 seeds were still catching up after the promised minute. Those seeds now get the default links in this play, and all get a third of the load.

## Two leads that no test shows

- Two assertions compared a pop's reply with what it had removed. No input that trips them is known. They went with the parser of replies.
- A ship took a failed read of a spent element's note for no note. But such a read also stops its replica, so that no pop follows. The ship now reads the note again before it removes the element, and gives none after an error.
