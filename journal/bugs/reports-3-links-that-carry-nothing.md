# reports-3: links that come up and carry nothing

**Fixed for reads and for merging. Found by** trying a fault that other stores' operators have met, on 0.7.0.

**How it showed.** A tunnel dropped packets of over 1,400 bytes, and sent no ICMP. Handshakes are small, so a ship's links came up, and each died on its first full packet.
Over 25 links in 85 s nothing merged, and all three depots gave old values for most of the time after the first minute.

**Causes of the old values.** A trace showed two.

- The words that a dead link owed, and the writes that it had named, counted only while another word was late. Between two links, and while the ship turned to another home, none was.
- A lost write was forgotten after 16 s unless a word was older than that. Each new link's first word is new, so a run of links that never spoke erased the age of a backlog that was overdue.

**Fix.** A link is *barren* if it stops before it has spoken, or within 10 s and with none of its offer merged (`goals/barren.rs`). From a peer's second in a minute, a cell raises a doubt for 10 s after each, where what was lost is due.
The doubt has no age of its own, so a ship whose way to just one home is bad holds up nobody. Lost words now keep lost writes too.

A link that has brought any write ends the run, so reads still answer at once between the links of a line that only flaps. A link that dies before it syncs anything counts only if it has stalled, since retired and outdated cells are hung up on all the time.
Such a link says nothing of its ranges, so a depot goes by the map. At first it went by what that cell had last told it, which it forgot at each start.

**Merging.** After two links in a row that stall within 20 s, a field cell dials with `TCP_MAXSEG` at 1,200 bytes, and after four at 536 (`net/src/narrow.rs`). The size holds in both directions, and is forgotten after ten minutes.
The same backlog then merged after 8.1 s and 6 links, in one run. Depots do not narrow: their links also stall under overload, and small packets would then cost them for the link's whole life.
A line that drops packets of 560 bytes lets no handshake through, and so is dark.

**Tests.** `barren` in `links`, in both directions; `narrow.rs`. No test of real cells drops packets, since that needs root.
