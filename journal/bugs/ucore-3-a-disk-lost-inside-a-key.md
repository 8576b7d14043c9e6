# A disk that was lost in the middle of a large key stopped collection in its range

**Found** by testing the core.

**How it showed.** A ship was retired when a part of a large set had crossed. From the next round on nothing in that range was folded, and no expired key was deleted.

**Cause.** A closing waited until the knowledge was the same throughout each key. For that key it never is.

**Fix.** The closing takes the least that is known of such a key, and the fold takes no more than that for stable. The most would set aside, silently, runs that a backup may yet bring.

That left a part of one command at every replica for good. Now [a key shows only whole](../whole-keys.md), so such pieces never show, and only damage or an earlier release leaves a key in part.

**Tests.** `whole_keys::the_pieces_of_a_disk_that_is_lost_never_show_and_hold_up_no_other_write` in `sync`, and the mesh's `expiry::a_disk_that_is_lost_in_the_middle_of_a_key_stops_no_round_and_no_deletion`.

**Cost.** That key's counters which the lost disk had added to are not folded, and `MESH CONFLICTS` can list them as in doubt, though they count.
