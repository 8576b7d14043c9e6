# start-3: a depot with read-only settings founds an empty cluster

**How it showed.** A lone depot ran from a read-only folder, like a container's mounted secret. It could not delete `first-start`, and only warned. On an empty volume it
then formed an empty cluster, and answered nil for every key. Apart from that, a cell whose `cell.toml` was a link into a squashfs image did not start.

**Cause.** The file says "this cell has never had a map" only if the cell deletes it when it gets one. And a start syncs the settings, which squashfs refuses with `EINVAL`.

**Fix.** A cell with no map first replaces the file with a copy of itself. That takes the same rights as deleting it, also for a file that is a mount point, and a crash leaves the file in place.
If that fails, the file does not count, and the log says to send `MESH RESTOREVOTERS` if the cluster is new. A link is followed, since a container makes its links anew.
`EINVAL` from a sync is passed over on a read-only mount, and only there.

| option | why not |
| --- | --- |
| A note in `data/` that the file was used | It goes with the volume. |
| Asking `access(2)` | It says yes for a file that is a mount point, or is immutable. |
| Refusing to start | Running clusters have such folders, and they are safe while they have a map. |

**Tests.** `read_only_settings::` in `cells`.

**Cost.** A new cluster on read-only settings needs one `MESH RESTOREVOTERS`.

**Limit.** A script that copies `first-start` into a writable folder at each start makes every start look like the first.
