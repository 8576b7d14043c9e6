# Vouchers for other cells' writes

## Problem

A replica that is told it has a write never takes that write again. A field cell rightly passes on other cells' writes: a neighbour's, or a home's to another home
or to a wiped one. So a stolen one could claim any write, and keep it from ever syncing. Three fixes that took such claims back afterwards left three cases open: see
[guards-1](bugs/guards-1-forged-knowledge.md).

The aims, in order: no honest cell loses or stalls a write; a tag with hundreds of actors stays cheap on a line of 400 kbit/s; no claim hides a write.

## Design

A *voucher* is some knowledge, which is actors, numbers and spans, signed by a core cell or by the author of all of it.

| frames from | vouchers with them |
| --- | --- |
| core to core | none |
| core to field | One new signature for a batch with news. It covers the frames' whole vectors, so it outdates the last. Of a long vector it [names only what has risen](ended-actors.md#a-year-of-restarts-in-a-running-cluster) since the link's last whole one. |
| field to core | None for the sender's own writes, or for what the home is known to have. For the rest, those that it has kept. |
| field to field | The same, and one new signature for the sender's own writes. |

Fetched keys, gifts and courier files go by the same rules. A frame whose news has no voucher is rejected, and its link goes on.

**Why no honest cell stalls.** A field cell takes no entry without a voucher, even from the core, and logs the voucher ahead of the entry. A log is only ever cut
at its end, a backup has both, and a store whose notes cannot be read is given up whole. So it has a voucher for all that it knows. What one cell accepts, every
cell accepts for ever: no retirement, new key or clock ends a voucher. Otherwise a thief could give a dark neighbour something that the home refuses, and so stall all
of that neighbour's writes. The simulator's seeds assert that no cell ever lacks a voucher.

**Keys.** A cell signs with the key of its TLS certificate, and the certificate goes with the voucher, once on each link. Every folder since 0.1.0 has that key and the
authority's certificate, so it works with no visit, map or link. A core cell's key is its own, and its certificate names its tier.

**On the wire** a voucher refers to the batch's frames, so it costs its signature and a few bytes for each stretch, however many actors there are.

**How far one reaches.** A home vouches for the whole stretch around a frame, as far as it knows that itself. One voucher then serves a whole sweep, and fetched keys do not each keep one
alive. That gives a thief nothing, since it could fetch it all. An author vouches only for what it has sent on that link, since the rest may be nowhere else.

**Earlier releases.** Their writes have no vouchers, and their authors may be gone. So they need none, and a new actor must not pass for an early one. It has the top bit of its name's
hash inverted, and an entry is exempt if the map has a cell with its name bits as they are. It also has bit 31 set, which stamps had clear. The rule depends only on the entry and on
the names of the map, which only grow. A retraction has a random id, so only a core cell takes one without a voucher, and only if it can touch no new actor.

## Options

None but the chosen one was built.

| option | why not |
| --- | --- |
| Each author signs its own entry, in every vector | 64 B for each of up to 240 changed entries in a frame. |
| A MAC under the courier key, which every core cell can derive | It is 16 B, but a neighbour cannot check it. A thief would fool the neighbour, whose frames the home would then refuse. |
| Leave unproved entries out of a frame | Their removals would cross with no dot, so that two replicas with the same knowledge could differ. |
| A home signs every few seconds | What came after the last signature could never be passed on, and that is just what a second home lacks when the first has died. |
| A home signs only the entries that rose | Every ended actor would keep a voucher alive for ever. |
| The map's seal as the core's key | Field cells would need keys of their own all the same, and a retired depot keeps that one. |
| A cell vouches for all that it knew at its upgrade | So can a thief, until some switch ends that. Cells that are dark across the switch would then disagree on what counts. |
| Tell new actors by a check in their random bits | Some early actors would pass for new, and each bit is taken from the guard against clones. |
| Tell them by numbers that start at 2^42 | About 4 B more for each stored version. |

## Cost

By `scripts/measure_field_link.py`, with 300 actors in the tag, 20 writes a second at each writer and a round trip of 0.8 s. One run of each, without and with vouchers.

| who writes | bytes a second to the ship | from the ship | processor ms a second at the depot | at the ship |
| --- | --- | --- | --- | --- |
| the ship | 388, 391 | 804, 803 | 9.7, 10.2 | 32.8, 33.7 |
| the depot | 741, 1,027 | 381, 374 | 28.8, 29.6 | 8.5, 11.4 |
| both | 957, 1,241 | 1,017, 1,020 | 17.8, 20.1 | 35.1, 36.9 |
| the depot, and a truck behind the ship | 900, 1,188 | 886, 894 | 31.3, 27.6 | 17.6, 22.0 |
| nobody | 11, 11 | 7, 7 | 1.0, 1.0 | 0.4, 0.4 |

So a link that brings news pays about 290 bytes a second, whatever the load, which is 0.6% of a line of 400 kbit/s. In the profile of a calm storm, under 0.5% of the samples
had a function of vouchers on their stack, at depots and at ships alike.
A field cell does not check the vouchers that its link to a core cell brings, since they are that cell's own.

An actor now tells 19 bits of its cell's name where it told 20, and has 43 random bits where it had 44. So the chance that 280 cells have a pair of [twins](bugs/core-4-names-with-one-hash.md) rises from 4% to 7%.

## What is left

- A thief that was sent a write, by a home or through neighbours, can say that it has removed it. That is a `DEL`, which no store can tell from an honest one.
- Writes that a release up to 0.5.1 made can be claimed until they have crossed, and nothing takes such a claim back now.
- If a thief is the twin of another cell, it can claim that cell's writes. If two names' bits differ only in the top one, any thief can claim the writes of both. Each is one pair of names in a million.
- A ship that has an unsent retraction of 0.5.0 or 0.5.1 syncs that range with no neighbour that lacks it, until a home has vouched for it.
