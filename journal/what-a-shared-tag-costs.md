# What a shared tag costs its homes

**Problem.** At full size, the homes of the tag that all 240 ships write [ran out of processors](the-storm-at-full-size.md). We tried five local changes. **None is in 0.6.0.**
[`alternatives/cheaper-shared-tag.patch`](alternatives/cheaper-shared-tag.patch) has them and their benchmark, against `76a6fc8a`. All figures here are from before `63176a98`, `6475e8be` and `c9e3cac1`, which deal with some of the same costs.

## The benchmark

The example `shared_tag` runs ten homes and 240 ships in one process, on a made-up clock, with the storm's writes to that tag. It has no sockets, disks or reads, and its cells never count as short of processors, so they compress harder than busy ones.
At the full peak, a home took 1,008 ms a second in the first four seconds, in a `quick` build. Listing windows was 39% of that run's profile, and the largest part of syncing on a real home too.

**Resets weigh more than increments.** The peak sets or deletes one of these counters 225 times a second. Each reset leaves a cut and a removal for every run that it saw, and a stub that lists all earlier resetters, about 2.5 kB.
Those of many ships are concurrent. At a quarter of the peak a home got 5,000 new versions and 2,000 removals a second, and its records listed 13,000 versions.

At a guessed 100 ns for each new item and link, 24 links need 17 ms a second at that load. A home took about 260.

## The changes

| change | a home's ms a second, at a quarter of the peak |
| --- | --- |
| none | 243 to 275 |
| A window keeps shared records even when they cover a part of it, and copies only last states | 212 to 234, with the same kB a second on the links |
| Also, a stub leaves out the actors that have begun another run | 126 to 282, so no gain is shown |
| Tight loops for vectors, which were about a third of a collapsed home | not timed |
| Removals are looked up once for each item | not timed |
| Held requests rest until something wakes them. Checking them was 6% of a collapsed home | not timed |

Each range covers four periods of one run. The runs were not paired, the third had another setting of the allocator, and the machine was crowded. So even the window's gain may be noise.
After it, compression was 30% of a home, closing windows 18% and encoding 15%.

## Why they were left out

With the patch, `links`, `replica`, `scenarios`, `sessions`, `laws` and the types' `repeats` and `folding` passed. Seeds 615 and 923 ended with a core cell still joining.
Only after the release was built did we find that `4ec2f2a0` fails both in the same way without the patch.

Before taking any of it, time each change paired, add a test for the held requests, and mend one complaint of Clippy's in `window.rs`.
