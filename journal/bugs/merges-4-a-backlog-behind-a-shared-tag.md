# merges-4: a backlog stops behind a shared tag

**How it showed.** It came from the list of known bugs of 0.3.0. A backlog of 12 s stood at 35 of 300 keys for 90 s while readers filled the link.

**Cause.** Readers could take four fifths of the link. In the rest, rank was absolute, also for new writes, and also between the links of one line.

**Fix.** Sync keeps half of the link. One batch in eight is for what is outranked, each priority in turn, and an outranked link sends a batch every 3 s.

**Tests.** `every_backlog_ends_behind_more_urgent_writes_that_fill_the_link` and `a_backlog_ends_behind_another_link_that_fills_their_line` in `links`.

**Cost.** Urgent data takes up to a seventh longer.
