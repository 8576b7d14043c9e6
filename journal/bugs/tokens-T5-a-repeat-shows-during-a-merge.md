# tokens-T5: reads count repeats twice while a restored depot merges

**Found by.** The list of known bugs of 0.3.0.

**How it showed.** Reads gave up to 47 for 40 orders, for up to 200 ms.

**Cause.** A backlog's receipts come first, so a home made one void for a whole stretch, which held only once the last twin had come. The writes came
in several frames.

**Fix.** The steps of [T4](tokens-T4-repeats-outlive-a-removal.md): each holds as soon as its own twin is there. The first version let a void that
waited for one twin overwrite one that waited for two. The property test of repeats found that, and such steps are now merged.

A depot that merges but does not yet serve still makes no voids, so a spared ship that syncs with it alone could show a repeat until a serving home
has settled it. That was only read, and is not mended.

**Tests.** In `types`: `repeats::no_read_shows_a_repeat_while_only_some_of_an_outbox_has_arrived`, which fails without the fix, and
`repeats::a_void_that_waits_for_one_twin_also_holds_once_a_third_run_has_come`.

**Cost.** That of T4.
