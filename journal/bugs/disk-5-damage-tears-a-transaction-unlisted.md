# disk-5 and X19: half a transaction is in `lost_disks`, but not in `lost_writes`

**Found by** testing the storage fixes.

**How it showed.** Damage took one key of a dark ship's transaction. The ship was listed as `damaged`, and no range was named. The same holds for the cases at the end of monitoring.md's section on lost writes.

**Cause.** `lost_writes` had only writes that a home was told of and waited for.

**Fix.** Once its refill has ended, a damaged cell notes its own writes that it had known in the dropped part, and still lacks, as lost. A depot tells the other depots as it does of any such writes. A field cell's word goes towards the
core with what it passes on of its neighbours, which now says whether writes are lost.

A field cell's courier file now begins with the writes of its own that it brings. If only a part can be unpacked, the core waits for the rest as after a link that broke.

**A depot's half that reached only a ship.** Ahead of a batch that may have a part of a transaction across ranges, a depot now tells the ship how far those have gone in all its ranges. The ship notes that when the link ends, and tells the core.
A stolen ship could make it up, so the core believes it only once the map has replaced or retired the depot's disk. Until then the ship keeps its word, unless the depot is linked to the core cell that it tells. The messages are those of 0.5.0.
`torn_transactions::a_lost_depots_transaction_whose_half_reached_only_a_ship_is_listed` fails without that, and `torn_transactions::one_that_had_reached_the_other_depots_is_not` shows the other side.

**A ship that crashes before that link ends** forgot what the link had told it. Saving each such word was thought to put a sync before each batch, but the log is in order: a note ahead of the batch is
saved whenever the batch is. So the ship now logs each word as it comes, and its next start treats them as at a link's end. `torn_transactions::half_a_transaction_is_listed_though_its_ship_crashes_before_the_link_ends` fails without that.

**A depot or a neighbour that crashes** forgot it too, and now logs it in the same way. A depot gets such a word with most batches, and the whole of it names every range of its peer. So only one note in 64 has the whole, and the others have
what was new, which is no more than the link has just carried. The two tests of `torn_transactions` whose names end in `crashes_before_its_link_has_ended` and begin with `the_lost_half` fail without that.

**A limit: the cell that knew of the rest loses its disk too.** The half that is left then has the same bytes as a write of that key alone, and no cell has any other record. A mark on each stored write could tell them apart, at a cost to
every transaction's items for good. Instead each entry of `lost_disks` names all the `ranges` that the disk held, as possibly torn.

**Tests.** `damaged_files::a_transaction_that_has_lost_a_value` and `operations::what_a_courier_file_that_is_cut_short_lacks_is_listed_once_its_ship_is_lost` fail without the fix.

**Cost.** Knowledge does not say which keys a write changed, so a range is listed even if its unsent writes all lay beside the damage. Other ranges of that run are listed until their backlog has come.
A ship's link carries a few bytes for each range in which its depot has had a transaction across ranges, ahead of a batch with such a part, and its log takes a note of that size. A stolen ship can have ranges of a depot whose disk is gone listed falsely.
