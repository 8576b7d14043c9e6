# Final removals, checked from outside

[`MESH FINAL`](final-removals.md) was tried on real cells, against a model written from its specification. **No merge of clients' writes was wrong.** The scripts were not kept.

| what was tried | checked |
| --- | --- |
| Random histories of eight types at four depots and two ships: tokens, `MULTI`, scripts, kills, splits, moves, couriers, a horizon of 5 s, and keys of up to 12,000 members | 87,000 replies to writes, with 13,300 final removals; 47,000 times a key's contents, size, listing and conflicts |
| Deadlines, with each `FINAL` ended at once, beside twin keys with plain removals | 18,000 values and lives |
| A `FINAL` and the write that ends it, by one connection, two, or a cluster client, during moves, changes of holds and kills | 164,000 pairs; three writes lost, as told below |
| Reads and conditions ahead of a backlog, both ways, on keys of up to 40,000 members | 3,400 replies |
| Rights, stock, other types, 60,000 losers in a key, expiry, collection, wiped depots, restores, `undelete`, exports, queries, neighbours, and an upgrade from 0.7.0 with a dark ship | about 1,000 replies |

## What it found

These are fixed:

- A pop that went back ended a `FINAL`, and so did `SET` with a deadline in the past.
- A repeated `FINAL DEL` announced `del`. A loser that came to show could be announced as a removal.
- With 30 members among 100,000 seals, random members, scans and `DEL` took 37 to 127 ms. They now take 0.2 ms.

These stay:

- **A `FINAL` whose answer was lost can beat its sender's next write.** Its leader saves it and is killed. The client sends it again to another home, and writes there, which ends only the second.
  When the leader returns, the first is concurrent with that write. With ten kills, 40 of 240 writes after an unanswered `FINAL` lost so, and none of 6,000 after an answered one.
  It follows from the rule, since the second home never had the first. redis-py's cluster pipeline sends commands again by itself, which is the likely cause of the three above.
- redis-py's cluster client needs `MESH FINAL HDEL` as one word after a token.

In pipelines on a busy machine, a final removal took 18 to 75 µs and a plain one 4 to 40 µs, through a depot's two ports, a ship, and forwarding. Those are single runs.
