# A leader whose links were reset confirmed decisions with no copy

**Found** by a model tester, in the new lease protocol.

**How it showed.** A reset of the leader's links for 1.5 s gave 11 elements twice, among three depots.

**Cause.** A reply waited only for homes that were linked. With none, the leader answered for the rest of its lease, and its heir knew nothing of that.

**Fix.** It waits until the other homes are away, as a lease does. So the survivor of two homes says `UNCERTAIN` to what it ran in the 0.4 s after the other's death.

That alone failed. A home's own lease did not end its streak of promises to the old leader, which then took its lapsed lease for unbroken, and confirmed. It does now. The protocol's model had missed that.

**Test.** `a_leader_whose_links_have_just_ended_confirms_nothing_by_itself` in `sessions/one_winner.rs`.
