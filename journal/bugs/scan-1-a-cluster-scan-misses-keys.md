# scan-1: a cluster client's `SCAN` misses the keys whose leader changes

Found by the review of the promises' exceptions, as X45.

**How it showed.** A walk over four cluster ports, with a drain before the last, gave 228 of 300 keys and no error.

**Cause.** Each cell listed what it led at that moment. A hash slot that passed to a cell whose walk had ended was listed by none.

**Fix.** Before a first page, the cell tells each core cell its share of the ring. A cell keeps its share on its disk, and lists all of it.
While a scan goes on anywhere that is repeated every 15 s. A share is dropped only when a walk begins after 75 s without any, and [once the cell has been walked](known-27-a-resting-scan-misses-keys.md).

At first a cell listed its whole share from its own replica. A later trial found that this showed keys which their leader had just deleted (usess-1). Each step now goes to the present leader, and fails if that cannot answer.
A cell also took the share of a leader that did not answer. Every scan then failed while one link between depots was cut (usess-5), so it no longer does.
That left a share from before a change of leaders, which got `NOREPLICA`. Listing it locally could show deleted keys, and leaving it out could miss keys.

**Across a cut.** A question that cannot reach its leader now goes by way of each other core cell in turn, until one can. That holds for steps and for shares, so a leader that is cut off from the first cell scanned learns its share too.

| rejected | why |
| --- | --- |
| List for some minutes whatever the cell has ceased to lead | Each cell names itself for everything as it starts, so plain scans would give each key once for each cell. A long scan would still miss keys. |
| Ask another home in place of the leader | With two copies there is none, and a third may lack a write that the leader has answered. |
| Never drop a share | It misses no key however long a client rests. But each restart of a depot would make all later scans give its keys twice, until every cell lists everything. |
| Put the layout in the cursor | It has no bit to spare, and the last cell's walk begins only after the change. |

**Limit.** No request says which scan it belongs to. A client that rests for over a minute between two cells looks like two clients, and one with an old list of cells does not ask the new ones. Neither can be seen at a cell.

**Tests.** `scans::` in `sessions`. The one whose client rests beside another scan is expected to fail.

**Cost.** A scan's first page takes a round trip between the depots, and up to 1.5 s if one is silent. After a change of leaders keys come twice, for as long as scans never pause for a minute.
A new request on the forwarding lane, so the link protocol is 5, and a new kind of note.
Across a cut, a step takes a round trip more. The questions that are passed on lie inside the request that changes the map, and only a core cell's are taken. A cell of 0.5.0 refuses them and keeps the link.
