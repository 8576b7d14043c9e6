# tests-4: tests that began before their cluster was as they meant

**Found by** CI, where `disks::a_token_counts_once_though_the_only_home_that_has_its_write_is_out_of_reach` waited 60 s for its first write.

**Cause.** The test cut a ship from two homes and wrote at once. If the ship had not yet seen the cut, its token left for one of those, and rightly stayed `UNCERTAIN` while that home was away.

**How others were found.** All tests of `cells` ran once with the relay's resets 300 ms late, which showed that failure and two more, and once with 40 ms added to every link, which showed none.

| test | what it raced | now |
| --- | --- | --- |
| the one above | the ship's noticing of the cut | waits for that |
| `a_token_is_not_applied_again_after_the_disk_that_had_it_is_lost` | the end of forwarding after a start | waits for that, and checks each reply |
| `an_upload_that_ends_after_a_crash_leaves_no_loss_when_the_disk_is_replaced_later` | the homes' periodic word of which writes have arrived | tries once more after that one refusal; see also [retire-2](retire-2-a-replaced-disk-kept-its-unsent-writes.md) |

Since [core-2](core-2-no-sync-through-a-cell-that-is-no-replica.md), a third depot carries a link that a test has cut. Four tests need the writes to stay apart, so they also bar the dials that it would take.

Ports could collide too. The Python clusters took theirs from the range of outgoing connections, and did not check the cluster ports. Tests of `up` drew theirs independently.

**Cost.** None. No cell code changed.
