# queues-4: the lag and the events of emptied streams

**Fixed.** A model tester found both.

- Level replicas gave a group's `lag` as 1 and as nil. A cached backlog still named a lane whose entries had gone, and so chose to count. Such lanes are now dropped first.
  `random_queues::` compares each lag with that of a cell which has nothing cached.
- `RENAME` or `COPY` of an empty stream gave its target no event, since it writes only a header. A header alone is now `xsetid`. The test is `stream_entries::the_copy_of_an_empty_stream_is_an_event`.
