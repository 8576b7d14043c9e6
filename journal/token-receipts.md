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
| all, up to a twentieth of the link, and then only its own | The first choice. Once tokens outrun the link, one cut and one wipe double a retry again. |
| beyond that share, those that any home lacks | Outlives any loss short of all homes. But a home hears only its neighbours in the tree, and one home that is down floods every ship. |
| beyond that share, a mark that says "receipts up to these dots are missing" | Outlives any loss. But a cell that cannot fill a mark must refuse every new token on that range for 7 days, and marks must be stored, relayed and expired. A mark that arrives after the cell has asked protects nothing, where a receipt does. |
| beyond that share, a mark for each key and taker | Narrower, but making it means reading every receipt for every holder: 1.6 million rows a second for 20,000 tokens and 80 holders. |
| beyond that share, those that no second home has confirmed (chosen) | A spared receipt has been on two core disks. It replaced a special case for a range with one home. |

The three in the middle were judged on paper. Under steady load the newest receipts are always unconfirmed, so a batch waits
for the second home, which takes one round trip in the core. After one wait of a second it stops waiting until that home
has caught up, or a home that is cut off would send one batch a second. The simulator's case for this doubles a retry when
the wait and the extra receipts are taken out. With real processes, two homes and a holder took 60,000 increments with tokens,
half of them while the second home was down. The first home was then emptied, and every token sent again. 3,195 counted twice
before this rule, and none after (one run each).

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
counts as stale. Beyond 256, a holder is spared by the rule above.

Two failing seeds were shrunk and run with 100 timings each: 24 and 87 doubled before, and none after. A seed that passes
after a change shows little by itself, since any change shifts its timing.

## What a batch pays

Each batch first compared all the link's knowledge with what the peer had been told. With 384 slots, three core cells and a
field cell, a write with a token cost the cluster 0.9 ms of processor time, and one without 0.4 ms. A window now looks only at
its own spans, which gave 0.66 ms. Those are single runs of 8 clients on a busy machine, with no link-time optimisation.

A window still reads all of an actor's receipts since that span's last write, and keeps its own. A queue of new receipts in
memory would avoid that, but needs a second path for those that arrive long before their writes. It was not built.

## `WAIT` after a repeat

A repeat writes nothing, so `WAIT` took every linked cell for a copy. The row that finds a receipt by its token now holds the
dot, also at the cell that ran the write, and a repeat counts as that write. The first version let that row answer before the
home with the reply was asked, so a cell that had become a replica said `UNCERTAIN` for good. The fault suite caught it. The
simulator had taken any `UNCERTAIN`, and now rejects that one unless a disk was lost.

## A write with several keys

It had one receipt, at the first key that it changed. But its keys travel apart: a holder may hold only the second. Once the
simulator gave tokens to transactions, 17 of 3,000 seeds doubled a retry.

| option | verdict |
| --- | --- |
| One receipt with all the positions | Smaller, but each link may speak only for some, so it must be cut and joined again. |
| One receipt for the span from the first key to the last | A fetch could not find it by position. |
| A receipt at each changed key (chosen) | The rules stay as they are. One dot can now fill many pages, so readers resume from a dot and a position. |

## What stays open: a write on a disk that nobody can ask

A cell loses its disk, and its write lives only on a dark ship or on that disk. The retry meets two worlds that look the same
from every cell in reach: in one the write is gone, and in the other it comes back next week. Applying it is wrong in the second,
and refusing it means refusing every new token too, since those look the same again.

| option | verdict |
| --- | --- |
| Wait for every holder | One of 240 ships is always dark, so the cell takes no token for days. It does nothing for a disk that turns up. |
| Wait for the holders that were attached to the lost disk | Only that disk knew them, and a third of the ships are likely among them. |
| Give no holder a write until a second home has it | Closes the ship's half. But a depot that is cut off from the core could not serve its ships, and knowledge has no holes, so writes with no token would wait too. |
| Cancel one write when two receipts of one token meet | A counter keeps a sum for each writer, so every receipt would have to carry its amounts. Each replica that saw both would cancel, so the cancelling needs a dot of its own that all agree on. It would be wrong after a `SET` that had seen one of the two, and a `ZPOPMIN` or a transaction has no inverse. Clients would also have read the double meanwhile. |
| Drop the late write | It was saved, and later writes of the same actor may rest on it. |

None was built. It takes the loss of a disk that no other core cell or neighbour had caught up with.

## Order

One seed in 60,000 showed an older bug. Pipelined tokens are bound to a home before they leave. When the home changed
meanwhile, an early one was turned back to be bound anew while a later one ran. Now all that follow it are turned back too.

## A spared holder as a source

The simulator found a repeat that showed twice, about once in 10,000 seeds. Each time a cell had lost its disk, and was filled from a holder
that had been spared the receipts. Homes then took the cell's knowledge as proof that it had them.

- **A neighbour of the holder.** Mended: a holder is never spared the receipts of any cell that chains of neighbours join to it.
- **A home, while the other homes are down.** Left. The home could note which writes came from holders and ask the other homes for their
  receipts later, but a repeat can come before they are back. Refusing unknown tokens meanwhile is what 0.2.0 did, and it shut ships out. The repeat is
  voided once another home has both receipts, so only replies in between are too high. Seed 9406219 showed it.
