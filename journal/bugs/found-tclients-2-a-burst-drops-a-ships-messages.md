# found/tclients-2: a ship's messages are dropped beside a depot's burst

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** With no fault, two depots got 181 and 189 of a ship's 200 messages.

**Cause.** A depot's own publishers fill its links' queues and then wait. A ship's message could not wait, and was left out of each full queue.

**Fix.** A ship's messages may fill a queue further. At 24 MiB the depot stops confirming what its ships send, so their publishers wait. A link loses messages only if it is silent and full, or has 64 MiB waiting. That bound on memory can still be reached if five or more ships each have a message of 8 MiB under way.

**Test.** `a_ships_messages_pass_a_depot_whose_own_publishers_fill_its_links` in `sessions`.
