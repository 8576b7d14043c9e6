# storage-2: a cell whose disk failed ends its own links

**Found by** the list of known bugs of 0.3.0.

**How it showed.** After one failed sync a ship never sent its 200 saved writes, and a depot served old values under `STRICT`.

**Cause.** A refused merge ended the link, and a new link's first answer waited for a sync that never came.

**Fix.** A failed disk holds merges back as a full one does, and the cell tells only what it has synced. A start also writes what it has replayed to the store, since links could otherwise send nothing until the first write-back; the test found that. Other homes sync round it: see storage-1.

**Test.** `failing_disks::a_ship_whose_disk_failed_sends_what_it_saved_and_serves_no_old_value`.

**Cost.** Such a cell gets `BEHIND` for keys that it cannot bring up to date.
