# A life that overlaps several windows keeps those before it too

**A limit, with a notice. Found** by testing values. 0.3.0 has it too, and it returned with the fix of [values-3](values-3-longer-life-loses-when-made-apart.md).

**How it shows.** A dark ship runs ten windows of 1,000. The depot then sets a long life, and the ship runs three windows of 1. The merge gives 10,003, and not 3.

**Cause.** A lapse tells only its last window from the earlier ones. A life that began within the earlier ones keeps them all.

**Why it stays.** The ship cannot know when another cell's life began. To give the count from any such time on, it would need a total for each window: 259,200
for windows of 1 s in 72 hours. With a bounded record a merge keeps too much or too little. Too little loses increments that the longer life promises
to keep, so it keeps too much.

**Why no bounded record is exact.** Let the ship count c₁ to cₙ in n windows. A life that began in window i must give the sum from cᵢ on, and the ship cannot know i. Those n sums give
back every cᵢ, so the ship must store them all. A rate limit would then grow with the blackout, which is metadata that outgrows its data.

**Tried, and undone.** A life with a time kept only the last of a counter's lapsed windows. The count from before the life went, but so did each overlapping window before the last, which no other
test noticed. That trades counts that had expired for increments that the merge table promises to keep.

**The notice.** `MESH CONFLICTS` lists the count up to the end of the lapse's earlier windows, which a notch still has. It is an upper bound: the last of those windows did overlap the life. Nothing is listed if
there was only one earlier window, or if the life's cell had seen the key, since the sum is then exact. Members of sets that return in this way are not listed: nothing says which window a member is of.

**Tests.** `overlapping_lives::a_life_that_overlaps_several_windows_keeps_those_before_it_too_and_lists_their_count`, and the one after it.
