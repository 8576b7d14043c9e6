# found/wdecide-1: causes hold up bystanders

**Found by** a model tester, between 0.6.0 and 0.7.0. No release had it.

**How it showed.** A ship returned with 6 MB on 30 kB/s, and wrote 10 keys and published once a second. Nobody subscribed. A depot's reads of other keys of that tag took 1.4 s, and a tenth got `BEHIND`.
Popping the ship's jobs stalled them too.

**Cause.** Beyond 8 keys a message's [causes](../causes.md) covered whole ranges, at every core cell. A pop's guess covered its tag for all connections. So each read took a fetch over the ship's link.

**Fix.** A message names only keys, up to 64, and a cell notes them only if it has a subscriber or gets one. Only connections that popped follow a guess.
This gives up two cases, now in [causes-1](causes-1-jobs-that-a-pop-does-not-wait-for.md) and [causes-2](causes-2-messages-after-many-writes.md). The latter also has a stall that remains.

**Tests.** The three `a_bystander_does_not_wait_for_...` in `sessions/causes.rs`.
