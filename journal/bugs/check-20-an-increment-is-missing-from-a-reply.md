# check-20: an increment is missing from a later reply

**The trial was wrong, and is replaced.** `bulk-return` of the check of promises failed 6 of 104,013 checks on `861b1188`. At one depot, increments of three or more documents gave totals that lacked one answered increment each.
Every document was right at the end. Sixteen more runs passed.

**Trace.** A like load ran beside four times the kills, some of them sooner, and each reply was recorded with its times and its connection. Two runs had 27 such replies, and the histories of twelve documents were read. Each went so:

1. A depot had started again, and forwarded its clients' increments to the other depot or to the ship.
2. In nine, that cell was killed within 0.4 s of the answer. In three it was the ship, which had a backlog, and went 4 s later.
3. The depot closed the connections that had seen those increments.
4. A new connection's total lacked them while that cell was down or starting, and had them afterwards.

That is the one exception of [the promise](../../docs/clients.md#sessions): a forwarded write that only cells out of reach have. The trial counted over all connections, and allowed for none.

**Options.**

| check | what it would miss |
| --- | --- |
| Count for each connection only. | A depot that hides its own increments after a restart, which is the trial's best case. |
| Excuse any increment that another cell's kill follows. | The same, since kills come every second or two. |
| Ask `MESH STATUS` whether the depot forwards. | It hurries sync, so the kills would find less unsent. |
| Watch the depot's `INFO waits`, every 20 ms. **Chosen.** | An increment that ran locally while some other request waited for a link. |

So `pools.py` lets a reply lack an increment only if that was on an earlier connection, may have been forwarded, and another cell has been killed since and is not back for 4 s.
In four runs with three times the kills, 82 to 94% of 7,000 to 16,000 increments were known to have run locally, and are owed as before. The old rule would have failed 17 replies there, and the new one none.

**Stricter than before.** Within one connection the count itself must rise. The ship's 1,000 could hide a lost increment from the old check of that.
