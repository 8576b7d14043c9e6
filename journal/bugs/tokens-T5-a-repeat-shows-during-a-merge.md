# tokens-T5: reads count repeats twice while a restored depot merges

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** Reads gave up to 47 for 40 orders, for up to 200 ms.

**Cause.** A backlog's receipts come first, so a home made one void for a whole stretch, which held only once the last twin had come. The writes came
in several frames.

**Fix.** The steps of [T4](tokens-T4-repeats-outlive-a-removal.md): each holds as soon as its own twin is there. The first version let a void that
waited for one twin overwrite one that waited for two. The property test of repeats found that, and such steps are now merged.

**Two more ways (S24)** were found by reading. A depot that merges but does not serve yet can make no voids, so it spares no holder the receipts of a key with such a repeat, and the holder settles that itself. And a frame
is put off if the disk was too far behind to settle a repeat in it. `receipts::a_home_that_cannot_settle_a_repeat_yet_spares_a_holder_none_of_its_receipts` in `links` and
`faults::a_frame_is_put_off_while_the_disk_is_too_far_behind_to_settle_a_repeat_in_it` in `replica` fail without these.

**Tests.** In `types`: `repeats::no_read_shows_a_repeat_while_only_some_of_an_outbox_has_arrived`, which fails without the fix, and
`repeats::a_void_that_waits_for_one_twin_also_holds_once_a_third_run_has_come`.

**Cost.** That of T4.
