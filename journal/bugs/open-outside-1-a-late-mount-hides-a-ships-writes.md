# open-outside-1: after a late mount, a dark ship answers without its own saved writes

**Fixed. Found by** a model, as tester, on 0.8.0.

**Showed as** a counter of 111 that read nil after a clean restart in the dark, and 0 of 100 keys. The volume had root's `lost+found`, and the cell was not root. A ship that had booted in the dark never took the volume up.
A temporary folder that was too small did the same.

**Cause.** The cell could not open the volume, and counted the unreadable folder as newer than its start. It then took the volume for one that would be refilled, and left out of the handover what the core had confirmed.
The volume was sound and lacked that, so the handover could not be merged.

**Fix.** One function says which entries of a data folder are the cell's, and leaves out `lost+found` and whatever else it may not read. If a field cell still cannot open a store that it finds, the handover has all its data, and so merges on any disk.

| other option | why not |
| --- | --- |
| Keep a range shut until its handover has merged | A dark ship would refuse keys that it holds. |
| Always hand everything over, and never open the other folder | That is simpler, but the folder may be another cell's or never filled, and a handover is written whole about once a second. |
| Refuse to start on a `data/` that was a mount point last time | The cell's folder may be read-only, and a new disk looks the same. |

**Cost.** Such a handover is as large as the cell's data. While the other store is still being copied, it is written only at the stop.

**Tests.** `displaced::so_does_one_with_folders_that_the_cell_may_not_read_…` and `a_volume_that_a_dark_ship_has_no_room_to_look_at_…` in `cells`, and the two scripts `a_late_volume_…` in `tests/finds/outside`.
