# `undelete` takes a dark cell's later write to have seen the saved one

**Open.** **Found by** a model tester, on real cells.

| the backup has, unseen by the ship | the dark ship, later | without the deletion | after `undelete` |
| --- | --- | --- | --- |
| `JSON.SET k $.paid true` | `JSON.SET k $ {"n":2}` | `paid` shows. | It is only in `MESH CONFLICTS`. |
| `HSET k g 2` | `HSET k g 8`, `EXPIRE` | The 2 shows after the deadline. | It ends with the 8. 0.6.0 kept it. |

**Cause.** A write removes what it saw, and stores nothing about that. So `without_revived` and `replaced_in` go by the times.

Once the ship has heard of the deletion, it holds the same whether or not it had seen the saved write. Before that its knowledge differs, so a fix is possible there.

| option | why not |
| --- | --- |
| Take the ship to have seen nothing | That is wrong in the common case. Each old edit would lie on the ship's new text, and each replaced value would come back for good at the deadline. |
| Each assignment stores what it replaced | A new stored form, and more bytes, for every write of every key. |
| The ship judges the heirs as it merges them | Not built. A merge would have to write, with the knowledge from before the frame, at each cell that first joins the two sides. It does nothing for a ship that returns before the undelete. |

**Tests.** The two `revival_edges::a_dark_cells_later_…` in `types` show it.

**[Judged again](../what-merges-define.md).** It now needs `--force`, and the manual says what that does.
