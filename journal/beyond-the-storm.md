# A split core, and a ship that never catches up

**Question.** The storm cuts off only ships, and lets every backlog end. Does anything break when depots are cut off too, or when a backlog outlasts `horizon`?

`cellmesh-scale core-split` and `straggler` try those. [The manual](../docs/performance/scale.md#a-split-of-the-core) has the figures. Neither found a lost, doubled or stale write.

- **The first split seemed to hang a quarter of the depots' sessions.** They had been closed at the cut, as the manual says of a session that may have seen a lost home's last write. The tool reported that only at its end.
  It now connects again, and counts what was on the way as uncertain.
- **The straggler's ship seemed to leak 25 MB at each contact**, up to 442 MB after 16. With `--memory 192MiB` it stayed at about 90 MB for 24, so that was caches and the allocator's slack under a large budget.
- **A depot's knowledge is not quite flat.** It grew by about 22 bytes a contact, to 610 after 24. That fits a sweep which stops further along the ring each time, and leaves a stretch behind. We did not run until one had gone round.

`cellmesh storm --features` adds two indexes and a stream for each region. It is off by default, since it takes half as much CPU again, and the aims are for a cluster without them.
