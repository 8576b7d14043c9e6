# tokens-T12: a token from before the upgrade to 0.4.0 can still count twice

**This is open, and no fix was built.** It has no test.

**Found by** reading the fixes of [T3](tokens-T3-a-home-filled-through-a-spared-ship.md), [T4](tokens-T4-repeats-outlive-a-removal.md) and [T6](tokens-T6-a-reply-expires-before-its-binding.md).

**Cause.** Each of those fixes saves something with the token: a floor where a ship was spared its receipt, a ticket in its binding, or a void for each step. Release 0.3.0 saved none of these, and they cannot be worked out from what it did save.
It ends when those tokens have had their 7 days of running time.

**To try.** A cell that opens a store of 0.3.0 could assume the worst: a floor over all that a field cell knows, and `UNCERTAIN` for each binding with no ticket whose home has no reply. That would not help a folder that 0.4.0 has opened, nor the voids.
