# clients 11: ioredis in cluster mode commits without its `WATCH` after a move

**Fixed. Found by** a model, as tester.

**Showed as** a balance of 90 for 150.

**Cause.** The old leader answered the transaction with `MOVED`, and ioredis sent it to the new one, where nothing was watched.

**Fix.** A transaction with a watch is not redirected. It gets nil if the watched key has another leader, or `EXECABORT` under a token. If only its other keys have, it gets `CROSSSLOT`.

**What is left.** A client that learns of the move before `MULTI` sends the transaction straight to the new leader, which cannot know of the watch.

**Cost.** The client begins again.

**Tests.** In `sessions`: `a_transaction_whose_watched_key_has_a_new_leader_…`.
