# tdecide-4: a home that started made the leader's decisions uncertain

**Found** by a model tester, and by `cellmesh faults --only rolling-restart`.

**How it showed.** With two copies, decisions at other depots got `UNCERTAIN` about a second after a stopped home had started again.

**Cause.** The home bid before it had heard of the leader, and a bidder promised nothing. The leader could not give way before its decisions were confirmed, and a copy counts only at a home that has promised. So each waited for the other until the lease lapsed.

**Fix.** A bidder that has not won yet grants a holder's renewal. It drops its own rounds, which counted on its own promise, and then only asks the holder to give way.

**Test.** `a_first_home_that_starts_and_bids_lets_the_leader_confirm_what_it_has_begun` in `sessions/one_winner.rs`.
