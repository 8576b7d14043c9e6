# `RETIRE` takes a dark ship with the only copy of some writes

**Found by** a model tester, as were ledger-5 and moves-3, which have the same cause.

**How it showed.** A dark ship carried the writes of a lost neighbour. `RETIRE` refused it, and took it once the slot had moved.

**Cause.** A home took back its word on the ship when it left the range, and no word counted as consent.

**Fix.** [Proof](../retiring-on-proof.md). An earlier fix called only linked cells, and still judged their answers by gossip.

**Test.** `retiring::` in `crates/core/mesh`.
