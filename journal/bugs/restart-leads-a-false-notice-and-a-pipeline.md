# restart-leads: a false notice of lost writes, and a pipeline out of order

**Open, and not traced. Found by** a model, in one run of a load with moves, holds and clean restarts, on a disk that kept stalling.

- Two seconds after a depot's clean restart, cells logged `lost writes: their disk is gone` for it. No disk was lost, and the check found no lost write.
- A cluster client of redis-py sent a read, a write and a read in one pipeline, during a stop and a move. The first read showed the write, and more than the second, against P7 and P8.
  The guess is that only the first got `MOVED`, and was sent again.

**Test.** None.
