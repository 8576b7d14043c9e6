# A tag that every field cell holds gets more homes

## Problem

Among 1,000 cells the three homes of the stock tag had up to 387 links, against a mean of 89. Each sends every holder's
writes to each of its holders, so its work grows with the square of the cluster. With 240 field cells at peak it cost those
homes 1.3 cores more than the others, and every pipeline in the core waits for its slowest home.

| option | verdict |
| --- | --- |
| Leave it, and tell operators to keep such tags small | The cost follows holders, not bytes. |
| Field cells relay for each other | They may be behind NAT or dark, and their bytes are the dear ones. Not built. |
| Core cells hold the tag as a new kind of replica | A second kind of joining and leaving to get right. Not built. |
| The tag becomes a slot with one home for each 24 holders (chosen) | Moves, trees and handovers already work with any number of homes. The most links fell to 132, and the mean rose to 106, as homes link to each other. |

Only a tag under 1 GiB is widened, and cells that hold everything are not counted, or 240 of them would have the whole
data set copied ten times. It loses the homes again at twice that size, or when half of them are not needed.

## The drill at 1,000 cells

It passed at the first try on several machines, then failed twice: a move took over 60 s. The link thread was busy in the
router, which joined what *every cell of the map* had answered each time a waiting route was looked at. Links timed out, which
closed more routes. It now skips cells that never answered, and ticks less often while many routes wait.

## Memory still follows the map, at a high price

A field cell takes 9 MB among 25 cells and 30 MB among 965. A shorter settings file changed nothing. Page faults show the map
being decoded, encoded whole for its digest and its note, and turned into routes. With the allocator told to purge at once it
is 15 MB, so half is freed memory that was reused for small objects before its purge was due. Forcing a collection does not
bring that back, and purging at once would cost every busy cell. Left as it is.
