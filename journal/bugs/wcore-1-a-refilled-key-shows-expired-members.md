# wcore-1: a small key that is deleted and refilled shows its expired members

**Found by** testing the core. It needs no fault.

**How it showed.** A set of 3 expired while a ship was dark. A depot deleted it and added 20,000 members. All through that merge the ship showed the old three, with `TTL` -1.

**Cause.** The [shroud](ucore-1-expired-members-return-in-mid-merge.md) goes by the key's size at its deletion. Its size when it is sent decides whether it is cut.

`SET` over a large collection with a deadline, and then `DEL`, left none either.

**The attempt** gave a shroud to every collection whose deadlines were removed. That mended this and [vcore-1](vcore-1-a-shrunken-key-loses-its-deadline.md), but two rounds of trials found four faults in it. No release has them.

| find | what happened | result |
| --- | --- | --- |
| xvalues-1 | After `EXPIRE` ‖ `HSET` of every field, a returning ship showed 199 of 5,000 fields in mid-merge. An `HSETNX` there replaced a value for good. | Mended, by leaving that shroud only in an empty key. |
| xvalues-2 | 100,000 hashes that were made and deleted during a blackout cost the returning ship 4.4 MB, for 0.33. With no fault, 500 a second cost consumers of `MESH CHANGES` rescans. | Keeping a shroud only for the cells that may have had its deadline passed its test, but changed nothing on real cells. |
| yvalues-2 | The same hashes at a dark ship stayed there, and cost each ship's link 6.5 MB, for 0.42. | Not mended. |
| yvalues-1 | `RENAME` onto a small key with a deadline, or onto one that had been given `PERSIST`, hid members that were in both values. | Not mended. |

The last hides live data, in more ordinary use than this bug needs, so all was undone. A shroud names writes, and [cannot tell the removed from the replaced](yvalues-1-a-shroud-hides-replaced-members.md).

**Fix.** [A key shows only whole](../whole-keys.md), which needs no shroud.

**Tests.** In `sync`, `whole_keys::a_small_key_that_is_refilled_as_a_large_one_never_shows_its_expired_members` and `a_large_key_that_is_overwritten_and_deleted_never_shows_its_expired_members`.
