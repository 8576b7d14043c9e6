# fixes2-1: a ship stays with a home whose disk reads slowly

**This is open.** It came with a0fb4356, and breaks the promise that a write reaches sound homes within 60 s.

**Found by** a model, as tester of that change.

**How it showed.** One home of three took 300 ms for each read, under about 1,000 writes a second to cold hashes. The writes of a ship at that home took up to 36 s to reach a sound home, and 67 s in a run of 110 s.
In 0.8.0 they took 4 to 8 s. Sound cells refused 20 strict reads, against none. No read was more stale than is allowed.

**Cause,** by reading. A ship attaches to another home only for a stuck link or a stalled log. A link is now stuck after 30 s with no confirmation, and was after 4 s (`STUCK_AFTER` in `sync/src/flow.rs`).
A home that reads slowly still confirms a batch now and then, which begins that time again.

**Options.** None has been run against the collapse of [the fair queue](../a-fair-queue.md).

- Going back to 4 s brings back one of that collapse's causes.
- The 30 s could count from the oldest unconfirmed batch. A home that is only starved can reach that too, and its ships would then add to the load.
- The home could time its store's reads, and say that it is blocked, as it does for a stalled log. Only this tells a bad disk from a busy processor. It must not take a pause of the process for a slow read.
