# found/tclients-3: pipelined transactions lose their messages

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** 3,266 of 6,000 messages arrived, though each `EXEC` counted a subscriber.

**Cause.** Only a plain `PUBLISH` waited for room in the cell's queue, which dropped all beyond 32 MiB.

**Fix.** Transactions and scripts wait before they run, and a session drops none of their messages. Most scripts never publish, so one waits only if its connection's last one did, or if 32 MiB are queued. The cost is that they can get `BEHIND`, as `PUBLISH` can. Messages that do not fit beside a reply of the largest size are still sent by the home, which drops them beyond 32 MiB.

**Test.** `transactions_and_scripts_wait_for_room_for_their_messages` in `sessions`.
