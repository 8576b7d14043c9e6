# Reading ahead: spans, an overlay, and no filter

## Problem

A backlog may need an hour, and answers must be right in seconds. So a read must fetch its key. The questions were how a
cell knows that it must, and where the key then goes.

## No filter of pending keys

A filter would spare most reads their round trip. It was dropped on paper, for two reasons. A sweep's sender does not know
what it has removed, so a filter would miss every removal, and those reads would be wrong without being counted. And for
8 million keys it takes 10 MB, which is 40 s of a 2 Mbit/s link, after a scan of the whole backlog.

So cells announce spans only, and a fetch is made cheap instead: it carries a digest, and an unchanged key is answered in a
few bytes. The price is a round trip for the first read of *any* key in a pending span.

## An overlay, not a merge

A key that is merged by itself gets knowledge of its own, and each later write to its range then makes two more history
records. Some thousands of such keys would swamp a cell. Fetched keys therefore wait in memory, and reads merge them in unit
by unit.

A write has to merge its key, or it would not replace what its client just read. That is why fetching new keys stops while
writes go on and 64 keys are merged. Letting increments skip the merge would lift most of that limit, but needs a dry run of
the command.

## What tests found

- A key fetched from a disk that was then lost stayed in the overlay, so one replica differed for ever. Such keys are now
  merged after 10 s, up to a limit. At 20 s, four simulator seeds in 110,000 still had replicas that differed when checked.
- The store's size estimate leaves out what it has not flushed, so 30 MB of backlog showed as 135 kB and was never announced.
  The estimate now also goes by how thickly the scanned keys lay, and any backlog that lasts two seconds is announced.
- Reads were behind while a chunk was between its sender and the replica. A span now stays pending for 3 s more. Applying
  that to passed-on announcements too kept them going round a cycle of links for 18 s.
