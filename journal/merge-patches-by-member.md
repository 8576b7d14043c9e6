# A merge patch writes members, not objects

## Problem

Two dark cells ran `JSON.MERGE k $ {"config":{"logo":1}}` and the same with `colour`. Neither had `config`, so each wrote it
as one value, and the later one won whole. The merge table's test even asserted that. But a patch says "set these
members", and users reach for it exactly because they expect that to merge.

## Options

| option | verdict |
| --- | --- |
| Assign `{}`, then each member | Works for two patches. But against a concurrent `JSON.SET` of the object, a later `{}` beats the real text and hides all its members. |
| Keep one text, flag it as a patch, and unite flagged texts when reading | The smallest in storage. It needs a second set of merge rules in every read, for nested objects, removals and conflicts. Not built. |
| A "kept" mark for each new object, then each member (chosen) | The mark already existed for objects that live only through a write under them. It hides nothing, so it loses to any real value and lies under all members. It only had to learn its turn among its parent's members. |

Where a patch turns a number or a string into an object, something must replace the old value, so that case assigns `{}`.

## Cost

A document that `JSON.MERGE` creates has a part for each leaf, with its path, a dot and a time. `JSON.SET` still stores one
text. A long key over many leaves multiplies the path, so paths now count towards the limit on a write's size.

## A surprise

RedisJSON deletes the key when `JSON.DEL` leaves the root empty, and we now do too. That is a `DEL`, so an append to a root
array that is concurrent with `JSON.DEL` of its last element becomes a conflict. `JSON.ARRPOP` keeps the key.
