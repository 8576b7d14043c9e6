# What a command costs at the cell that runs it

**Problem.** Reading documents, deadlines and page faults took most of a loop's time, and the load generator cost as much as the cell.

Figures are single runs of the quick build on a machine with a load average of 130 to 150, where a pipelined `GET` cost 2.8 µs and Valkey's 1.4. Trust the shares.

| change | before | after |
| --- | --- | --- |
| An unedited document shares its stored text, and an edited one keeps its finished text from its second read on | `JSON.GET` is 23% of the loops' time in the mix | 7% |
| A key with one life has its ends worked out at once. Measured together with the next two rows | `EXPIRE` 23 µs, `SET … EX` 22, `INCR` under a deadline 17; plain `INCR` 7.5 | 15, 14, 12; 6.5 |
| A thread keeps its large reply buffers, and a relieved thread is used again | page faults 10.6% of the cell | 6.5% |
| A write learns its actor without the lock of the log's tail | one to three locks a write | none; not measured by itself |
| The load keeps its manifests, and the oracle looks only at an item's own writes | 21 µs a request at 37,500 a second | 16, and 9 to 10 flat out |

**What is left.** `MESH ONCE` costs ten times a plain `INCR`: three lookups of absent notes, and three notes that go through one ordered map under one lock and then into RocksDB.
A filter on the memtable did not visibly change that. It needs a store of tokens of its own. `EXPIRE` still decodes its key's deadlines four times.
