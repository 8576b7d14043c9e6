# vcore-5: a salvage drops sound writes that only share a key with the damage

**Found by** testing the core. One byte of an old field rotted at a dark ship, and all 5,100 fields that it had added since were lost.

It is the same bug as [vtools-6](vtools-6-damage-costs-a-whole-key.md), which has the cause, the fix and the tests.
