# Leads that nobody has followed

**Open.** Model testers saw each once or twice, on or soon after `7e190bd6`. None has a test.

- Eight clients had socket timeouts of 60 s, in a comparison with Valkey under restarts and large values. The script did not record which server was silent.
- A depot that was paused for 2 s missed 176 of 854 messages of 30 kB, and its subscriber stayed open.
- Behind a backlog, one or two of BullMQ's delayed jobs ran twice, and once seven that had run were marked as failed.
- `MESH ONCE … BRPOP` over two tags got `CROSSSLOT` while depots were killed.
- `RENAME` of a list drops the keys that its elements name, so an id can be popped before its job.
- By the code, `XADD *` takes no lease while a home is down, so a follower by `XREAD` may miss entries.
- After `undelete`, 50 acknowledged entries of 250 streams came again. Not all were compared with what the manual allows.

## Listed bugs with no marked test

P74, sessions-13, L3, L8, values-8, values-9, tokens-T8, tokens-T12, the race of `FT.DROPINDEX`, deciding-6, 8, 11 and 12, acore-9, storm-2, shortcuts-3, memory-1, wops-6, causes-1 across tags,
limits-1, U14, check-11, 18 and 19, R3, aclients-1 and 5, overload-3, guards-15, wroom-5, rights-6, W14, P27, X83, tdecide-5 and 6, bclients-2, satellite-1, peers-3, faults-3, seeds-6, tests-5 and data-15.
