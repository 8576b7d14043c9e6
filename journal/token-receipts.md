# Tokens that outlive a disk

## Problem

A `MESH ONCE` token lived only on the disks of the cell that took it and the cell that ran it. After either was wiped
or restored, the write came back from other replicas and the token did not, so a retry counted twice. With tokens in its
disk-loss rounds the fault suite failed in 9 s. A simulator that repeats every token at the end of a run failed 119 of
1,500 seeds.

A token is any bytes, so a cell cannot tell a forgotten one from a new one. Something must be replicated.

| option | verdict |
| --- | --- |
| After a loss, answer `UNCERTAIN` to unknown tokens | Safe, and no exactly-once write at that cell for 7 days. |
| Ask the homes about each unknown token | A round trip for each write, and a dark ship could take none. |
| A hidden key or item for each token | Syncs by itself, but goes to every holder: a hot counter would cost 240 links bytes for each increment instead of each window. It must be hidden from `SCAN`, `DEL` and the rest, and a frame can end between it and its write. |
| A journal of tokens that is sent on the control lane | Needs cursors and acknowledgements of its own, and frames can overtake it. Under load the last writes before a kill would have no token. |
| Receipts named by the write's dot, sent ahead of frames (chosen) | A peer's knowledge already says which it has. |

Only the last was built.

## The rule

A link holds each batch back until it has sent the receipts that its knowledge covers and the peer's does not. They go on
the same lane, and the receiver logs them first. So a home that has a write has its receipt, through moves and refills,
and a cell needs no state that says "I may have forgotten": it looks for a receipt whenever it has no reply. A cluster that
uses no tokens pays one check of an empty index for each batch.

Holders were the hard part. The first version sent a field cell only the receipts of its own clients, to keep hot keys
cheap. It passed 1,500 seeds and then failed about 1 in 400 of the next 45,000: a holder also relays writes from one home to another, and
refills lost homes, and the home that gets a write that way is never sent its receipt.

| a holder is sent | verdict |
| --- | --- |
| only its own | doubles a retry after one cut and one wipe |
| all | exact, but 20,000 tokens a second on a shared key are 5 Mbit/s on every ship's link, ahead of its data |
| those that some home has not confirmed | exact and cheap, but a home hears confirmations only from its neighbours in the tree |
| all, up to a twentieth of the link, and then only its own (chosen) | exact until tokens outrun the link |

A receipt has no reply, so the retry gets `UNCERTAIN` and not the first answer. Replies can be megabytes.

## A write that has survived out of reach

That left a retry that runs at a replica which lacks the first write. The fault suite hit it: a wiped ship was refilled
by one home while the home with its write was cut off, and three increments doubled.

| option | verdict |
| --- | --- |
| Wait until the replica that runs the retry covers what all homes know | Needs a barrier at another cell for every forwarded range, and waits for data when only tokens matter. |
| Ask when a token comes | A ship that went dark after getting its new disk could take none. |
| Ask each core cell and neighbour once for this cell's receipts (chosen) | Done in seconds when all are up. The cell then checks every token itself, also those that it forwards. |

The price is that a cell which has lost a disk takes no new token for a key while one of that key's homes, or a neighbour
that holds it, stays dark. Waiting for every holder too would mean waiting for 240 ships, so those are asked only if linked.

## A key that is read ahead

Six of 60,000 seeds still doubled a retry, each with a full disk and a lost one. The rule was kept by the bulk lane alone.
A fetched key came on the fetch lane with no receipts, and was merged once its source was lost. The cell's knowledge then
covered the write, so no link would ever send it the receipt, and the wiped cell asked for its receipts in vain. The full disk
only widens the gap: it holds receipts up while fetches go on. A slow link does the same.

| option | verdict |
| --- | --- |
| Merge a fetched key only once the bulk lane has brought its receipts | They never come if the source is lost, and a write to the key would wait on a link. |
| Answer no fetch until the link's receipts are saved | A million tokens are 32 MB, so two minutes of stale reads at 2 Mbit/s. |
| Search the backlog's receipts for each fetch | No new row, but each fetch reads them all. |
| Look up the dots of the key's live versions | A counter's last increment hides all its earlier ones. |
| A third row for each token, by position and dot, and the key's receipts in each answer (chosen) | A fetch reads only its own. The log record is unchanged, since the row is made from the receipt. |

Only the last was built, and what the row costs was not timed. The asker logs the receipts before it keeps the key, so a cell
that passes the fetch on has them too. A key with more receipts than the link carries in 8 s is refused, and the read
counts as stale. A holder gets 256 at most, for the reason above.

Two failing seeds were shrunk and run with 100 timings each: 24 and 87 doubled before, and none after. A seed that passes
after a change shows little by itself, since any change shifts its timing.

A transaction has one receipt, at the first key that it changed, so its other keys can still travel without it. That is from
reading the code: the simulator's tokens have one key. Closing it needs a receipt with several positions, of which each link
may speak only for some.

## Order

One seed in 60,000 showed an older bug. Pipelined tokens are bound to a home before they leave. When the home changed
meanwhile, an early one was turned back to be bound anew while a later one ran. Now all that follow it are turned back too.
