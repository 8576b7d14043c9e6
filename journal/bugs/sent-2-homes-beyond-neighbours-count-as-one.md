# sent-2: the homes beyond a neighbour count as one

**This is fixed.** At a cell that reached the core only through neighbours, `WAIT 3 … CORE` gave 1 though three homes had the write, and a plain `WAIT` counted no home.

**Cause.** A `WAIT` asks each home itself, and no request is forwarded by way of a neighbour. The neighbour answered from its own links, and syncs a range with one home. Word from further away says only that some home has the write.

**Fix.** Once that word has come, the cell asks its neighbours, and they pass the question on. The homes' names come back, since a count would outlive a lost disk.

| choice | why |
| --- | --- |
| Only after word of a first home | A dark convoy then sends nothing, and `WAIT 1` waits for no such round trip. |
| The last neighbour asks only the homes that it has links to | Each names the others that have confirmed the write. A dial to a dead home would outlast the asker's own deadline, and lose the whole answer. A home that is linked to none of those is missed. |
| The question lists who has it already | In a convoy where all are neighbours, it would otherwise take every path. |

**Test.** `sent::wait_core_counts_each_home_that_lies_beyond_a_neighbour` in `sessions`.
