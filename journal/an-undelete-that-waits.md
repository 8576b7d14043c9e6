# An undelete that waits for a ship

**Problem.** `undelete` refuses while a holder is dark. Once that is back, its writes have made some deleted keys exist, and [those were left](bugs/open-user-5-waiting-for-a-ship-loses-writes.md).
The merge itself was there: `KEY.REVIVE` already kept the edits of a ship that is back. What was missing is knowing which live keys to merge with.
A set that was deleted beside a ship's `SADD` has the same items as one that a client rightly made anew.

| how to know | verdict |
| --- | --- |
| Merge if nothing saved is left and a ship wrote the rest. | It changes a ship's own queue, and adds old increments to a counter that was reset there. Kept only to decide when to fail. |
| An option that merges the named keys. | A round folds a counter under a new dot. One that was never deleted would then double. |
| The refused run keeps a file of the missing keys. | The backups may be read-only, and the file cannot tell that a key was replaced meanwhile. |
| **The refused run leaves a note in each missing key.** | Chosen. It lies among the heirs, so whatever deletes or replaces the key removes it, and the merge uses it up. |

Only the last was built. It ran through all histories of `revival::`, beside the same history with no deletion. The first try differed in three ways, and each is now refused:

| history | what went wrong |
| --- | --- |
| The mistake was `EXPIRE k 0`, and the ship set a longer life. | The saved writes showed again by themselves. So a key with expired data gets no note. Deleting that data, as `--force` does, would lose later writes that the ship's life saves. |
| The saved key had a deadline, and the ship's value had another or none. | The deadline that came back covered the ship's value. It merges only if the deadline stays as it is. |
| The ship's `XGROUP SETID` made the group exist. | The saved pending entries were left out. |

A dry run writes no note, so it says to run the command before the ship returns.
