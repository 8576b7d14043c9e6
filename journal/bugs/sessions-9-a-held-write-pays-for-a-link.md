# sessions-9: a write to a held key is refused for time that a link used up

From the list of known bugs.

**How it showed.** A held write stood behind a forwarded command of its pipeline. When that was given up it had no time left, and any moment's wait for the disk refused it with `BEHIND`.

**Cause.** Three things kept it from starting. Any change of the table held up all commands until the forwarded ones had ended. A held token joined a batch of forwarded ones. And a forwarded read may wait for its window.

**Fix.** A connection now takes a new table at once, but for the ranges that have become local, and only commands on those wait. A held token runs by itself. A write that does stand behind a link until the
end gets the last 40 ms before 2.9 s for the disk. A longer wait for the disk at that moment still refuses it, since a later reply would make go-redis send the pipeline again.

**Tests.** `held_behind_links::` in the `sessions` tests.

**Cost.** Each connection copies the table when that changes. A pipeline that alternates forwarded and held tokens makes a round trip for each run of forwarded ones.
