# Users that belong to the cluster

## Problem

Users were in each cell's file. A clerk who was removed at every depot still signed in at a ship that had linked again, and the clerk's `DEL` merged into the core. While a new
password rolled over five depots, 20 to 100% of a ship's forwarded writes were refused. A key that `renew` had replaced still synced.

## Design

One table of named, opaque values: `map/src/settings.rs`. Users are `user/<name>`, and revoked keys `oldest-key/<cell>`. Index definitions can use it as it is.

**Order.** The table is in the map, and a change names the whole table that it was worked out on. The voters refuse it if they have anything else, and return theirs for the next try.
So a rule over all entries, such as that an administrator is left, holds though the voters read no value.

**No way back.** The map can lose history, when its voters are restored, and a cell takes any map with a higher version. So a cell goes by the join of all tables that it has had.
Each entry has a revision, the greater wins, and a removed one stays as a mark. A core cell that knows more than its map proposes the rest. Values from files have revision 1, so a
wiped depot that offers its file again undoes nothing.

**Carrying.** A field cell takes a table only under the signature of a core cell's own key, from a link, a neighbour or a courier file. A signer that is retired or revoked does not
count, so a stolen depot cannot add a user. Links compare digests, and a cluster with no settings sends nothing.

**At a running cell** a user is one object that follows its account. So sessions, logins that ships have forwarded and subscriptions all have the present rights, and a request pays one atomic load for that.

**Forwarding.** A field cell still [passes the password on](field-cells-forward-passwords.md), with the account's revision. A home that is behind waits for the table, which that same link brings.

## Options

None but the chosen one was built.

| option | why not |
| --- | --- |
| The map's version as the revision | After a restore, a removal at version 51 would lose to a change that the lost history made at 80. |
| Only the map carries it | A courier would have to bring a map, which changes what a dark cell holds. And restored voters would bring a user back at every cell until the recall. |
| The voters only number the changes | An answered change would be on one disk. |
| A signature for each entry | A thief could pass on a new right and keep back a removal. It would save bytes only for very many users. |
| The map's seal as the signature | Every core cell has that key, retired ones too. |
| An upgrade takes all depots' users together | One depot with a stale file would bring a dismissed user to every cell, whenever it is upgraded. |
| Closing the connections of a removed password | Redis keeps them, and pools expect that. |
| Resetting a password over the client port | Strangers could make the cell check signatures. |
| A cluster port that takes both TLS and plain text | It could not be made to refuse plain text without a setting anyway, and the other ports must know which to name. |

## Cost

Each change sends the whole table to each field cell: about 120 bytes for a user with one password and short rules, and 550 for the signature. Up to five [more signatures](bugs/known-20-a-removed-user-comes-back.md) follow it.

## Forgetting removed names

A removed user or index leaves its name, which keeps an older table from bringing it back. When a change lacks room, it replaces the older half of those names by one *sweep*: a revision, and
8 bytes for each live entry that is no later. Every other entry of that kind up to that revision is void, in whatever table it comes. Each sweep replaces those that it has seen, so two histories keep one each.
A replaced sweep leaves its own name for good, so a table with little room [still fills](bugs/found-rights-11-indexes-fill-the-settings.md).

No removal is ever undone by that, not even one from a history that the voters have lost. The price is on the other side: a user or index that was *made* in a lost history is dropped, if a sweep has
passed its revision before any cell brings it back. That takes a full table in which half of the removals are later than the loss.

| option | why not |
| --- | --- |
| Removed names do not count | A field cell's message may take 2 MiB, and each change sends the table. |
| A sweep gives the live entries a new revision, and spares none | That would beat a removal or a new password from a lost history. |
| Forget what all cells have heard of | A backup can be restored at any time. |

## A depot that returns

It forwarded by its old users until the map had come, which is a round trip at least, and longer where its only peers are no voters. Holding its requests until then would have
delayed every new link between depots. Instead a depot names the user and the revision of its account, once on each stream. A home that has a later revision checks the rights
again by that, as it does for a field cell. A home with an earlier one trusts the depot, so a new right holds at once. A request grows by one byte.
`access::a_depot_with_old_users_forwards_nothing_for_one_that_its_homes_know_as_removed` shows it.
