# The map travels as diffs that need no history

## Problem

A cell can be thousands of versions behind, on a link that is billed by the megabyte. With 1,000 cells, a tag that all
of them hold has a replica list of about 1,000 entries.

| option | verdict |
| --- | --- |
| Send the whole map | Each change would cost every cell the whole map. |
| Keep a log of changes, and replay it | Smallest for one change. It needs a log with a fallback for when that is trimmed, and every release must apply changes identically. |
| Stamp each entry with the version that last changed it (chosen) | The latest map alone gives the diff from any version, and each entry crosses once. Members are stamped singly, so a long list is sent whole only after a removal or a split. |

The options were compared on paper. A cell may now skip versions, so no rule may depend on seeing one. The rule to drop a
range only on one's own removal became a note on disk: "all homes confirmed under list version v". A list with another
version voids the note.

## What went wrong

**Versions are not names.** Restore the only voter from a backup, and it numbers new maps with versions that a field
cell has already had for others. The field cell ignored them, and later applied diffs to the wrong base. Every mention of
a map now carries a digest. A diff with the wrong result is asked for again whole. A voter that sees a version that it
never committed proposes to jump past it; Raft makes that a no-op if the voter was only lagging.

**A random cluster id** refused a field cell's saved writes for ever after the only core cell was wiped. The id now comes
from the certificate authority, and that case is lost history like any other.

**Forming 1,000 cells.** Each cell needs two changes: its disk, and the end of its joining. With one Raft entry for each,
36 of 1,000 cells were ready after 60 s on 16 busy cores. Core cells now gather the field cells' changes into one entry,
which made it about 270 versions in all, but 1,000 cells on 32 idle cores still had not caught up in 60 s. Each field
cell got diffs from three homes at different moments, 1.2 to 1.9 MB in all, and rebuilt its routes for each. A field
cell now follows one core cell, and the others only tell it their version.

**Memory that seemed to grow with the cluster** was mostly freed pages that the allocator kept, because it returns them
only while it is in use. With a map of 966 cells an idle field cell had 41 MB, against 7 MB with a map of 8. Purging at
every free gave 16 MB, but makes system calls on the hot path. A prompt every 5 s gave 21 MB.

**That was not the cause.** Still 965 cells were behind after 60 s. A profile of the three homes of the shared tag showed
85% of their time in P-384, the default of both the certificate and the TLS library. Their links timed out behind the
handshakes, and each timeout brought another handshake. Links now use P-256 and X25519. The profile should have come first.

## Decisions in a lost history

Restored voters took a later map from a field cell only in their first 10 s, and only until an operator spoke. After that a `RETIRE` or `HOLD` from after
the backup was gone: a stolen cell was admitted again, and a ship could not hand over what it had written under the lost hold. The timer stood in
for the question whether the voters had decided anything since.

| option | verdict |
| --- | --- |
| The higher version wins at any time | A ship that returns after a week throws away that week's map, new disks and moves included. It only moves the loss to the other history. |
| Give each decision a time, and merge by that | Needs a new map format, and trusts clocks at the one moment when machines have just been rebuilt. |
| Compare the operators' tokens (chosen) | The map already keeps the last 1,024, to apply each change once. Tokens that one map has and the next lacks are exact evidence, and give the point of the fork. |

The cell whose map is overwritten finds that out, so it keeps the map in its notes and shows it, under the core's seal, until the present one has its
tokens. The voters turn the difference into ordinary changes, inside a `Once` with the last lost token, and remember the earlier tokens too. So an
older map of the same history, such as one with a `RETIRE` that was later undone, changes nothing. Splits and moves are not recalled: the restored disks
have the slots where the restored map says.

Two holes showed on the way. A field cell with a map of a later generation never followed restored voters, since no jump passes a generation; a core cell
now takes that map. And an only voter hung up on a retired core cell whose version was not higher, though that cell had been admitted in the lost history.
