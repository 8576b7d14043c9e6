# After an undelete, a dark cell's deadline spares too much

**Open.** No fix was tried. **Found by** a model, by reading the code.

**Shows as:** a ship gives a counter of 10 a deadline, and the core adds 3. After the deadline it should be 3, but it is 13 if the core deleted and undeleted it meanwhile.
A set of 41 writes likewise keeps the one member that the ship had seen.

**Cause.** A number comes back as one write, and neighbouring writes share an [heir](../undelete.md) beyond 32. A deadline takes an heir only if it names all that it stands for.

**A fix** needs an heir for each write, which commands would read while the key has a deadline.

**Expected to fail:** `revival_gaps::a_dark_deadline_takes_…` in `types`.
