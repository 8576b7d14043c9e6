# sess-1: after a home's death, small keys are refused for 20 s per megabyte on the link

Found by testing sessions. The fix of [sessions-1](sessions-1-a-given-up-write-runs-late.md) caused it.

**How it showed.** A home died while one connection forwarded 2 MB and another a `SET` of one byte. That key was refused for 41 s, also on new connections.

**Cause.** A write's lease grew with the bytes before it on the link, with no limit, at 50 kB/s unless a large write had just been timed. Answered reads counted as still on their way.

**Fix.** No lease is longer than the wait for a reply and a round trip, and any answer counts its message as arrived. A limit alone would send back the tail of a long pipeline
on a thin link. So a session that has requests under way sends a further write only while the link holds less than it carries in half of that time.

Ending a fence when its home has restarted was left out, since the limit leaves little to gain.

**Test.** In the `sessions` tests, `given_up::the_bytes_before_it_on_the_link_do_not_keep_its_key_refused`.

**Cost.** A pipeline of forwarded writes starts with about 65 kB, and sends more as answers come. A single write that needs over 2.6 s to cross its link got `UNCERTAIN` and then ran. Now it does not run.

**The fault suite** had excused every refusal for a given-up write in older sessions, which hid this bug. The refusal that closes a connection now has its own text. `pools_outlive_a_home` excuses only that one,
only after an `UNCERTAIN` for one of the command's keys on that connection, and only if the connection answers nothing on the key that is sent a second later.
