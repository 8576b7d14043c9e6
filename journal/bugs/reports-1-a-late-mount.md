# A volume that is mounted after the start is overwritten

**Problem.** A ship started three seconds before its volume was mounted on `data/`. It opened the empty folder beneath, and went on making and deleting files by path,
and so inside the real store. Of 1,000 unsent writes there, 0 arrived.

**Two things must hold:** no file is changed in a folder that the cell did not open, and what it saved in the wrong folder is not left there untold.

| option | verdict |
| --- | --- |
| Name `data/` in the unit | Done, but it covers no link, no container and no hand. |
| Stop when the path's inode changes | A look comes too late: one flush in between overwrites a table. |
| `chdir` to `data/` | It pins one folder, and RocksDB would still follow a mount on `store/`. |
| A mount namespace, or `open_tree` | Needs a privilege, and does nothing about renames. |
| **Paths through `/proc/self/fd/N`** | Chosen. RocksDB takes only paths. The cell's folder, `data/`, `log/`, `store/`, `spares/` and `dock/` are each pinned. |

`..` from such a path does cross a later mount, so no path is built that way. Messages would name descriptors, so `named` turns them back.

**The writes made meanwhile.** Staying on the wrong folder until they are sent fails in the dark: they pile up, and the next boot hides them beneath the mount.
Both folders are replicas of one cell, so the courier's records merge one into the other. The cell reads the other folder as it reads a backup, which changes nothing there,
and leaves a file with the difference. A file survives a crash between the two runs, and can wait for a refill, which a descriptor that is passed on could not.

**Starting again by itself** is safe only if nobody is still filling that folder: `mv data old; cp -a old data` looks like a late mount half way. No copy can keep a change time,
so the cell goes on only to files that are all older than its start. In doubt it stays, which loses nothing. A wrong guess: the walk first counted its own root, the link in `/proc`, which is always new.

**Found on the way:** a cell started on another cell's data without a word. It now refuses.

**Two faults that real mounts showed later.**

- A cell that refilled an empty volume served as soon as it had caught up, and merged the handover at its next try, up to 30 s later. A counter that it had answered as 15 read 5, and a deleted key was back.
  Trying more often would only narrow that. So a cell that starts with a handover withholds each range until a try that began after the range had caught up. It does not wait for success, or a damaged file would shut the cell for good.
- A late mount leaves a store beneath it, which has no map if the cell was dark. When the volume was later unmounted, that passed for the cell's own older data. The cell started again on it and served nothing.
  It now stays if the other folder was never filled and has no write that it lacks.

**While it refills,** the cell forwards as any empty disk does, and its clients missed the handover's writes. Refusing the ranges would shut a ship for a whole refill over its link. But the file names its keys, so a start lists their positions, at 8 bytes each,
and sessions refuse just those until the range is served. A listing, a query or a script's undeclared key still goes by the homes, as at any other cell. So does a key whose removal the file no longer names.

**A kill** used to leave no handover at all, however long the cell had been displaced. The cell now renews one after each look that finds new writes, with a fifth of its time at most. That left the writes since the last.

| way | outcome |
| --- | --- |
| **A trace in the new folder names the old one, and the next start reads the rest from there** | Built. It mends a folder that was renamed or relinked (`and_the_next_start_fetches_its_last_ones`). It fails for a mount, since no path leads beneath one and the descriptor died with the process. The start then logs an error. |
| **The cell moves its store and log out from beneath the mount** | Built. It still has the covered folder open, so it exchanges each for a link to a new folder beside `data/`, which the trace then names (`also_from_beneath_a_mount_…`). A stop moves them back. It fails if the covered folder is a volume itself, or the cell's folder is read-only. |
| Each reply waits for the handover | Not built. A handover is written whole and takes seconds behind a backlog, so a dark ship's writes would time out. Writes from before the mount would still be hidden by a kill in its first second. |

No fix covers that first second: the new folder then has the bytes of a disk that was swapped while the cell was off. The core lists the old one as lost. Marked: `displaced::also_from_a_folder_that_is_out_of_reach`.

**Left.** After a lazy unmount, messages name the opened folder as `/`, which is all that the kernel tells.
Writes to a range that was released while the ship was dark stay in the handover, since the new disk never takes that range. `handovers_waiting` shows it, and `MESH HOLD` delivers them.
A handover has the receipts of tokens but not their saved replies, so a repeat gets `UNCERTAIN`, as after a new disk.

Tests: `cells/displaced.rs`.
