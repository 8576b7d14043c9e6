# A home's clean restart closed subscribers at other cells

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** Cells that did not hold the keys closed 8 subscribers in 16 restarts.

**Cause.** The notifier was not told of a stop. Its feeds ended with the link, and gave no place to go on from.

**Fix.** A cell that stops ends them as in a move, wherever there is another home, and its stop waits for that.

**Test.** `a_clean_stop_of_a_home_closes_no_subscriber_of_its_keys` in `sessions/subscribers.rs`.
