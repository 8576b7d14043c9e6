# A key shows only whole

**Problem.** The pieces of a large key were merged in place, so commands met states that no cell ever had. With 4,000 members at 20 kB/s and five more writes a second, 43 of 200 looks were torn.
Three kinds of record each hid one symptom: *shrouds* for deadlines that went before their members, *ties* for deadlines set in mid-merge, and *echoes* for erasures.
Each had bugs of its own: [vcore-1](bugs/vcore-1-a-shrunken-key-loses-its-deadline.md), [wcore-1](bugs/wcore-1-a-refilled-key-shows-expired-members.md),
[yvalues-1](bugs/yvalues-1-a-shroud-hides-replaced-members.md) and [ucore-2](bugs/ucore-2-a-deadline-takes-members-still-to-come.md). [vcore-6](bugs/vcore-6-a-large-key-shows-writes-out-of-order.md) has the options that were turned down.

**Decision.** A frame may be late without harm. So the receiver saves a frame's part of a cut key as a note, on its *stage*, as if it were still on the wire. Once some of the pieces would leave the key's knowledge
one vector throughout, they are chosen in one log entry and merged in steps, with the key *shut*. A trial of that rule tore 0 of 200 looks, and the whole backlog showed no later.

| a simpler design | why it fails | what is done |
| --- | --- | --- |
| Merge when the last piece has come. | Chunks can come from different snapshots, so the first half may lack a write that is older than one in the second. | The knowledge decides. A sweep also reads a cut key from one snapshot, or one that is written all the time would never come level. |
| Confirm staged pieces. | `WAIT`, handovers and roll calls would count writes that the peer cannot show. | They free credit, and the confirmation names the keys that it leaves out. |
| One stage for all senders. | Half from one home and half from another that is behind need never be level. | Pieces lie in *strips*, by sender. A sender goes on from another's only if it covers them. |
| Keep them in memory. | A link that keeps dropping would never carry the key. | They are notes, and a chosen merge goes on after a start. |
| Wait for level knowledge only. | Damage or an earlier release can leave the sender's own key uneven for good. | The sender says how uneven it is, and that counts as level. |

**What went.** Nothing writes shrouds, ties or echoes. Their readers stay, since a store of 0.5.1 may hold half of a key. The types' `arriving` tests read keys that 0.5.1's own code left so.

**Cost.** Each staged piece is logged twice, as a note and as a merge. The pieces of a disk that is lost in mid-key never show, where a part of them once did.
A very large key is [shut for seconds](bugs/whole-1-a-large-key-is-shut-while-it-merges.md) while it merges.

**Pieces that never get their rest** stayed on the disk for good at first. Now a sender's pieces of a key are deleted once it has added none for `horizon`, and at least 7 days. One rule covers a wiped disk, a retired cell, a released hold
and a courier's file that was cut short. Deleting them at once in each such case would save ten days of some space, but a retired cell may be admitted again. A link whose sender has counted on them asks for the key anew.
At first pieces were dated by the link's clock and judged by the mesh's corrected one. Under a wrong clock each was given up as it came, and 2% of the simulator's seeds never converged. One clock now does both.

**Tests.** `whole_keys` and `order` in `sync`. The simulator checks after every merge that no open key is uneven, and its planted bug `torn-key` shows that it would notice.
