# limits-1: a link keeps all that its peer claims to have

**Open.** Found by reading, while mending [guards-8](guards-8-floods-on-two-lanes.md).

**How it shows.** A stolen field cell can take a home past its memory with `Want`, `Shown` or `Transactions` messages of made-up actors.

**Cause.** A link joins these into what it knows of its peer. The quota of knowledge weighs only frames.

**Why it is open.** A fixed cap would cut off an honest ship for good, as the one on frames did. And these messages cannot be put off, as a frame can. The cap must follow `MESH LIMIT`.

**Test.** Sync's `link::tests::a_link_keeps_only_so_much_of_what_its_peer_claims`, which is expected to fail.
