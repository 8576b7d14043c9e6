# found/specs-7: `XREADGROUP` hides one stream's error

**Fixed.** A model tester asked a dark ship for the pending entries of two streams. One was out of reach, and the reply was an empty list. A missing group was hidden too.

**Cause.** Streams that no cell holds together are asked in turn. An error was dropped after any reply that was not nil, and a read of pending entries is never nil.

**Fix.** Each stream is first tried with a read that gives nothing. Otherwise a busy first stream would hide the second's error for ever. An error after that is
dropped only if new entries were given, and the next call reports it.

**Cost.** One more round trip for each stream of such a command.

**Test.** `several_streams::` in `sessions`.
