# uclients-2: a subscriber never hears that a value which it read ahead was removed

**Found by** testing clients.

**How it showed.** A depot's client read a key ahead of a ship's backlog. The ship went dark, deleted the key, and made more removals than its journal keeps. When all was level, 38 of 40 keys had had no event.

**Cause.** Events come from the replica's history. The replica never had the value, and no frame named its removal.

**Fix.** A merge with forgotten removals ends the feeds that it overlaps, as it gives `rescan` to a consumer of changes. That waits 30 s, so that a long backlog does not close a subscriber for each frame.

The first version also ended feeds that began there within those 30 s. A new home's fill is such a merge, so a plain move closed subscribers (usess-2, found by testing sessions).

Announcing each key that leaves the fetched ones was not chosen, since a subscriber may read at another cell than the one that announces.

**Test.** `notifications::a_subscriber_is_closed_if_a_value_may_have_come_and_gone_unseen_while_it_listened` in `sessions` fails without the fix.

**Cost.** Subscribers are closed up to twice a minute during such a backlog, also those that had read nothing ahead.
