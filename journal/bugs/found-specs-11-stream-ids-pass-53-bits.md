# found/specs-11: stream ids pass 53 bits

**Fixed.** A model tester saw socket.io's streams adapter repeat 100 messages after a burst. It adds 1 to an id's second part, as a float.

**Cause.** Each entry of one millisecond added 2^48 to that part, so from the 33rd on a float could not hold it.

**Fix.** The run's 28 bits now rise with the entry's ticket, so a burst needs no higher bits. Those count only turns between cells, 32 to a millisecond.
A bound of 32 entries would have let a pipeline's ids run ahead of the clock. Stored ids keep their values and their order.

**Cost.** Two runs with the same name bits that add in the same millisecond, unaware of each other, collide once in 2^28 for each entry of that millisecond.
It was once in 2^28 for all of them.

**Tests.** `stream_entries::the_ids_of_a_burst_fit_a_float_and_keep_to_the_clock`, and the one after it.
