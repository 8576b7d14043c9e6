# open-checks-7: tests that timed the machine

**One test shows an open bug, and is marked.** These failed in runs of the suite on a crowded machine. None gave a wrong value.

## `full_disks::three_homes_that_small_values_…`

Removals got `BEHIND` in 3 of 8 runs, with 12 cells on four busy processors.

**Cause, by a log of each question about room.** Nothing stalls. On a full disk of 100 MiB, about 200 kB of rewritten rows fit between two compactions, and each of those copies about 10 MB.
With six cells on four processors, the slowest page of 2,000 `PEXPIRE`s took 2.3 and 2.6 s, and of `DEL`s 0.2 and 0.3 s. A request has 2.9 s, and so has a short pipeline as a whole.
`BEHIND` is the documented answer then, and says that the command has not run. The tests took it for a failure.

**First tried.** They sent those commands again, for up to a minute for each page. A model, as second reader, found that looser: it no longer showed that removals go unrefused.

**Then tried.** Pages of 200, with no refusal passing. A third reader found that looser too, and it did not help: 4 of 6 runs got `BEHIND` with 18 cells on five busy processors, and 1 of 18 `MISCONF` on a quieter machine.

**Now.** The pages have 2,000 again, and each command must remove its key, which was not checked before. `…_small_values_have_filled_get_room_by_expiry` is marked: it passes on those two refusals, and on no other error.

**Open.** The pages of 2,000 have got `MISCONF` too, in a run of the whole suite on a quiet machine. The new rows probably use up the reserve before a compaction frees the old ones. That is not traced, and may be new since `6391e474` or `cdecb733`.

**Left.** Many deadlines on a full disk are slow: about 2,000 a second here. Flushing less often between compactions was not tried.

## `growth::an_expired_hash_of_many_counters_is_deleted_within_memory`

It gives the deletion 60 s, which takes 14 to 28 s on four processors. A change had it wait for as long as the hash shrank. That was looser, and nobody could make the old test fail, so it was taken back.

## Not changed

`growth::a_deleted_hash_of_counters_…` failed none of 50 runs with up to two cells on a processor, and 19 of 40 with ten. Its first `DEL` then gets `UNCERTAIN` for its 50,000 counters.
That fits [tests-5](tests-5-failures-on-an-overloaded-machine.md). The ratio that the test asserts was at most 0.52, where 3 is allowed.
