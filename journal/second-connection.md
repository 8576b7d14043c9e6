# Requests and fetches get a second connection on a lossy link

## Problem

TCP delivers nothing past a lost packet. At 2 Mbit/s and 1% loss a full link loses two packets a second, and each repair takes at
least the round trip of 600 ms. So a request beside bulk nearly always waits for one, though it overtakes all frames in the cell.

## Options

`scripts/lossy_link.py --cases bulk`, p50 / p99 of ten requests a second in ms, on a loaded machine. Each line is one run of 80 or 110 s,
so a p99 is one or two events.

| | 50 Mbit/s, 50 ms | 14 Mbit/s, 70 ms | 2 Mbit/s, 600 ms | 400 kbit/s, 800 ms |
| --- | --- | --- | --- | --- |
| one connection | 121 / 207 | 163 / 281 | 1,169 / 1,940 | 4,461 / 5,523 |
| | 149 / 309 | 169 / 283 | 1,305 / 3,522 | 4,209 / 7,082 |
| the lanes move to a second | 52 / 203 | 76 / 248 | 727 / 3,151 | 5,660 / 12,055 |
| and small messages go on both (chosen) | 53 / 204 | 77 / 201 | 775 / 2,855 | 3,748 / 5,487 |
| | 65 / 211 | 79 / 261 | 706 / 1,544 | 3,693 / 7,531 |

Moving the lanes was built first, with a mark in the first stream to keep their order. It halved the median, but the thinnest link got worse.
The likely cause is that its queue overflows, and a thin stream finds its own losses only by timeout. A copy on the first connection makes a small
request no slower than before. Numbering the messages then replaced the mark, and took less code.

Copies may take a 32nd of what else the first connection carries, so they cost a merge at most 3%, and stop when it ends.

Not built: sending only copies on the second connection, which could then fail without ending the link. A fetch of a few documents is too
large to send twice, and would still wait.

## When it opens

Only after TCP reports a gap on a link of 10 ms or more. A clean link, or one behind a relay, keeps one connection and pays nothing.
The second costs a handshake, and a ping every 30 s so that no NAT forgets it.

On the second connection a large fetch no longer goes strictly before frames: the two share the line as TCP streams do.
