# check-9: the keeper deleted a key whose deadline one replica had never had

**Found by** the promise check, in 2 of 3,000 keys of its trial of deadlines (seed 61401). By the code, 0.5.0 has it too.

**How it showed.** A dark ship gave a key a short life, which passed. It returned just as a second ship went dark, and that one then ran `PERSIST`. After they met, what the second had seen of the key was gone.

**Cause.** The second ship had answered the roll call before it left, with a time beyond the deadline. The keeper took that to mean that the ship had seen the key expire. But the deadline came only with the first ship's answer.

**Fix.** The keeper leaves a key until each answer shows that its replica had the lives and lapses that have passed.

**Test.** The mesh's `expiry::a_replica_that_reported_before_a_deadline_had_reached_it_can_still_overrule_that`.

**Cost.** A key whose deadline arrives during a roll call, and has passed by then, waits for another. Each deletion decodes the key's deadlines once more.
