# vtools-6 and vcore-5: damage to one member costs all of its key's unsent writes

**This is open.**

**Found by** the testers of the tools and of the core.

**How it showed.** One bit of an old field of a hash flipped at a dark ship. Its 2,000 unsent fields, in sound files, were lost.

**Cause.** A salvage drops whole positions.

**Test.** `damage::a_damaged_payload_costs_no_other_member_of_its_key` in `disk`, which is expected to fail.
