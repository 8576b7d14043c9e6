# utools-7: two replaced disks that return together stop the map

**Fixed. Found by** testing the operator's tools.

**How it showed.** Two of three depots ran on empty disks, one after the other, and then both got their old disks back. Every change of the map was `UNCERTAIN` from then on, and `WAIT` gave 0, until `MESH RESTOREVOTERS`.

**Cause.** Voters are founded again when no membership that they know could elect a leader. Each old disk remembered one that could, although the third voter's longer log would never vote for it.
And the third did not look, since it judged its membership by its own disk alone.

**Fix.** A greeting says where its log ends, and a candidate does not count on the votes of longer logs. A voter judges its membership by the disks that it last heard.

**Test.** `two_disks_that_were_replaced_in_turn_may_come_back_together` in `voters` fails without the fix.

**Cost.** A field in a message of link protocol 5.

**Rejected.** An old disk could take itself for replaced when it hears of a disk of its cell that it did not know. But a new disk hears of those too.
