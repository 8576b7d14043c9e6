# Documents stay text

## Problem

Documents are nearly all of the data, and a core cell holds far more of them than fit in memory. So most commands meet a
document that was just read from disk. An edit must ship only its field, and concurrent edits must merge by path.

## Options

Both were built and timed on the same 5 KB document, in µs. The loser is in `alternatives/documents-as-trees.rs`.

| | tree, cold | tree, cached | text |
| --- | --- | --- | --- |
| check and store a new document | 34.8 | | 10.2 |
| read it whole, after edits | 35 or so | 6.4 | 2.5 |
| read one field | 29.7 | 0.4 | 1.4 |
| `$.manifest[*].count` | 35.5 | 4.2 | 14.7 |
| a filter over 54 objects | 42.5 | 7.6 | 25.9 |

A cached tree wins on broad paths by three times. It loses on every cold command, and would need a second copy of the merge
rules to keep it current as parts arrive. The text is walked anew by each command, so there is nothing to keep current.

A JSONPath library was the plan. `serde_json_path` needs the tree, and follows RFC 9535, so it refused four forms that
RedisJSON's clients send: `$.a-b`, `$.a.[0]`, `=~` and legacy paths. Paths have their own parser for that reason.
`serde_json` still does all checking: its visitor writes the stored spelling in one pass. Only a repeated key, found by
hashing each object's keys, takes the slow way through a tree.

Skipping a container byte by byte, with `memchr` inside strings, took 4.0 µs to reach a field behind 5 KB. Bit masks over
64-byte blocks take 1.4. That gain first seemed to be nothing at all: the trial build had link-time optimisation off, and
the iterator adapters were not inlined. Time such code only with the real release profile.

## Rules that took thought

- **Texts are named, not dotted.** A marker must say which text it deletes from, but in `MULTI` that text's dot has no
  number yet. So each array or object that is assigned carries a 16-byte name. Scalars need none.
- **Ranks are in part names.** An array's parts then sort in the array's order, and a popped element that was added leaves
  nothing. Appends by one actor reuse their neighbour's number and differ only in the rising name, so concurrent runs of
  appends do not interleave. Inserting always in the middle is the worst case: a rank grows by 25 bytes for each 32 inserts.
- **Missing objects are made, missing arrays are not.** After `DEL` ‖ `SET $.to.dock`, the write needs an object to be in.
  After `DEL` ‖ `ARRAPPEND`, an array of one element would look like a complete list, so the element is a conflict.
- **An object that exists only through a write under it** would vanish when that write is deleted, unlike on one cell.
  Deleting there leaves a weak "kept" part, which makes an empty object and hides nothing.

The strongest test needs no model of merging: whatever merges led to a cell's document, the next command must change it
exactly as it would change a plain tree.

## Kvrocks as a reference

About 29,000 random commands differed from Kvrocks 2.14 in 995 replies or results. All but one were writes whose path or
index matched nothing, where Kvrocks answers `OK` or nil and sometimes makes parents. RedisJSON was not at hand, so its
behaviour there is from its documentation as remembered, and is unchecked. The other: `JSON.MERGE` of null removes an array
element in Kvrocks, and sets it to null here. `JSON.ARRINDEX` crashed Kvrocks twice, and stopped doing so once empty arrays
were left out. The lasting comparison is in `crates/types/tests/types/kvrocks.rs`.

## Many edits

At first each command listed all of its document's parts, so 10,000 appended elements made an append cost 2 ms.

| option | why not, or why |
| --- | --- |
| cut a document into several units | It would also spare the store rewriting the row, but a frame could carry an edit without the text that it was made on. |
| keep the decoded list beside the key | Every merge from another cell would have to patch it or drop it, and it costs memory for every document. |
| walk the sorted parts lazily (chosen) | A place's parts are neighbours, so two binary searches find them. Nothing is kept for a small document. |

Three things still counted all parts: an array's length, the order for a new member, and the cache's weighing of the unit.
The first two are kept beside the key until another cell edits it, and the third now weighs only the part that changed.
The store still rewrites the whole row at each write-back, and an element in the middle is still found by stepping.
