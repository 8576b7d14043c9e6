# merges-16: with no processor time to spare, a restored depot is not `caught_up` after 60 s

**Narrowed, and still open.** It costs time, and no data or wrong answer.

**How it showed.** It was a documented failure of 0.3.0, and made `checkers::every_promise_holds_in_a_short_run_of_faults` fail by chance. This shows it on two processors of a busy machine:

    taskset -c 0,1 cellmesh faults --core 3 --copies 2 --field 2 --round 5s --only old-disk,move

**Cause.** The backlogs were only some hundreds of kilobytes, but merges were refused as busy most of the time. A cell with 64 MiB let 512 KiB be unwritten, so merges waited for every write-back. The thread for
those gets only its fair share of the processors, and took 0.5 to 2.5 s for a megabyte. Clients have a reserve and went on, so the backlogs grew. Earlier guesses blamed reads, lagging homes and the priority of merges.

**Fix.** Every cell lets at least 2 MiB be unwritten. That changes cells with less than 120 MiB.

| at a load average of 200 to 300 on 32 processors | runs that reached the restore | caught up within 60 s | largest anonymous memory |
| --- | --- | --- | --- |
| 512 KiB | 3 | 0 | 85 and 89 MiB |
| 2 MiB | 3 | 3, each round ending within 25 s | 64 and 75 MiB |

**Test.** `room::the_smallest_cell_goes_on_merging_while_its_store_takes_a_large_batch` in `crates/core/replica`.

**Cost.** Up to 1.5 MiB more of unwritten changes, and their batch. Under this load the peak fell.

**A share of the store.** When clients had put the store behind, they kept it there and merges got in only by chance. Merges may now add a quarter of what may be unwritten in each such spell:
`room::merges_keep_a_bounded_share_of_a_store_that_clients_have_put_behind`.

**Still open.** A backlog slows no writer, so with still less processor time it lasts until the load falls.
The links' `throttle::a_home_that_returns_with_too_little_processor_time_catches_up_under_load` is expected to fail.
In `disks::a_depot_that_is_restored_while_clients_write_…` it must catch up under that load.
With three copies of it on one processor of a busy machine, all caught up within 60 s. With ten, one did.

**Failed attempt.** Backlogs between core cells no longer gave way to clients' writes at a crowded disk, and merged at the same priority as clients. Five copies with that and five without shared one processor.
With it, three caught up in time and two did not. Without it, none did. So it only moves the point at which merges fall behind, and every client would pay during every move. It was not kept.

**Why no priority will do.** Each write that a client makes is one more for the restored depot to merge. If that depot gets too little time for those alone, it can catch up only if the other cells slow or refuse their writers.
A sound cell would then be as slow as the slowest replica, and writes must never wait for another cell's backlog.
