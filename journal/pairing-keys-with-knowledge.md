# Pairing keys with knowledge

There are no tombstones, so a cell that shows a key as less than its knowledge covers tells every peer to remove the rest. [One race](bugs/open-loss-1-a-move-wipes-keys.md) did that
to five counters of a full storm. This is the search for others of its kind. A model read the code, and another attacked 0.8.0 from outside.

## The rule

Whoever holds a key's lock finds the key and its knowledge as of the same moment. `replica/src/pairing.rs` has it.

- `Replica::turn_over` is the one way to change all that a range holds. Fills, drops and replayed drops each had their own order of steps.
- `Replica::knowledge_of_locked` is the one way to get a single key's knowledge. Test builds assert that the key is locked.
- Readers of many keys take a `Snapshot` or a `Record`, which has its own knowledge. A fill's record has no keys, and `Record::frame` asserts that it is given none.

Writes and merges do not go through `turn_over`, since they lock only the keys that they change.

## Where knowledge, cache and store change apart

| change | its steps | what holds them together | found |
| --- | --- | --- | --- |
| write | key, log tail, then knowledge on demand | The rise is in the tail before the key is unlocked, and each reader applies the tail. | |
| merge of a piece | reads ahead, keys, knowledge | All listed keys and all suspects stay locked until the knowledge has risen. A row that was read ahead holds only for its stored epoch. | |
| bundle | rows past the cache, store, stored epoch, bundle forgotten | It enters with its keys locked and not cached. | [It outlived later changes.](bugs/open-loss-2-a-stale-bundle.md) |
| fill, ingestion | store, cache, knowledge, log | Rows are hidden while they go in, and then `turn_over`. | [The wipe](bugs/open-loss-1-a-move-wipes-keys.md), and rows ahead of their knowledge. |
| ingestion that fails | some files are in | The rows stay hidden, unless the disk was full and took nothing. | The first patch showed them. |
| drop | stage, cache, knowledge, log, store an epoch later | `turn_over`. Rows are hidden until their batch is stored. | After a failed log, the keys were gone and the published knowledge was not. |
| own entry | raised over all that is served | A cell takes a new actor before it serves a range that it has dropped. | |
| stowed lot | payloads, then rows that name them | Nothing reads a payload before a merge adopts it. A drop or fill closes the open lots. | |
| stage | notes, then pieces in steps | The key is shut from before the first piece until after the last. | |
| write-back | cut, batch, stored epoch | The cut takes all locks, and the batch has its knowledge. | |
| eviction | | Only what the stored epoch has. | With the bundle, above. |
| preloading | read with no lock, then cached | It is thrown away if the stored epoch or the layout has changed. | A fill changes no epoch, so an absent key could be cached after it. |
| damage | holes emptied, knowledge cut; withheld keys | All of it runs before the replica is open. A lost payload keeps its dot. | |
| replay | knowledge first, keys in groups | Nothing reads before the end, and each write-back applies all first. | |
| restore | | A backup is one state of the store. The last run's entry rises only as far as that disk had it. | |
| fetched key | note, index, merge | It is one value with its own knowledge, and is joined with the key locked. | |

## Who pairs a key with knowledge

| reader | reads | at risk from | found |
| --- | --- | --- | --- |
| answers to fetches, and the asker's join | `knowledge_of_locked` | fills, drops, bundles, preloading, a failed log | All of the above. A shut or uneven key, or one with a lost payload, goes as frames. |
| views of fetched keys, and writes beside them | the same | the same | A remembered view is checked against the key's dots. |
| gifts; express, with a whole state | the same, and then a frame | a drop between the check of the base and the merge | The frame took its base from the key, so it could store versions whose payloads had been left out. It now keeps the sender's base. |
| asking for lost values | the same | as fetches | |
| data types, through `Key::seen` | the same | bundles. They run only where the key is served. | |
| windows, shared windows, resumption; express, with changes | records | fills, drops, retractions | Each stops at such a record. |
| sweeps, comparisons, lists of changed keys, a fill's giver | a snapshot | a drop that is not stored; a fill since | The first forces a write-back. The second leaves the snapshot with its own, lower knowledge. |
| carbons | the log, with the knowledge of each write | fills, drops | A fill raises the base, and a drop ends the tracer. |
| `MESH CHANGES` | a snapshot, then records | fills | [It passed over a fill's keys.](bugs/open-loss-3-changes-miss-a-fill.md) |
| notifications | records | fills | The subscriber is closed. |
| queries, `SCAN` | a snapshot or the store, and unstored keys | fills, drops | A fill forces a write-back before a view. A listed row holds only for its epoch. |
| couriers | a snapshot, then records | fills, drops; removals that name all counts | [A record passed for a snapshot's listing.](bugs/open-loss-4-a-couriers-file-wipes-counts.md) |
| backups | a checkpoint of the store | ingestion | It waits for one, and refuses a torn one. |
| `undelete`, exports of backups | an archive that nothing changes | | |

The reading missed the bundle and the courier's counts. It took the comment "a bundle goes only after its epoch counts as stored" for a proof, and looked at the courier only for fills. The attack found both.

## Options

| option | verdict |
| --- | --- |
| Refuse fetches in a reserved range | It mends one reader of several, and not the preload that outlasts the fill. |
| Stamp each cached key with its layout | It costs every entry 8 bytes and every command a comparison, to spare a fill one hold of all locks. |
| Believe no answer of 0.8.0 that removes a version | Every overwrite removes one, so all fetches during an upgrade would go as frames. |
| Believe no home that the map calls joining | A home that refills an empty disk need not be joining, and the asker's map may be old. |
| Ask a depot only for frames until it wants frames itself | **Chosen**, until the upgrade is finished. A depot wants a range only once its fill has returned, and its frames come from snapshots. It cannot help an old asker, nor an old home's own fetched keys, so the upgrade also has a step. |

## The checks

One thread cannot run the simulator's tasks inside a fill, which holds that cell's locks. So the cache offers an *interlude* wherever it is about to lock keys and holds none, and the
simulator reads keys there as a fetch would. The interludes lie in the cache's own steps, so a new order of those steps gets them too. It reads every key of a range that is being turned over, and otherwise one key in
five interludes, since more would keep all keys cached. No read spans an interlude, so the preload has only its own test.

The simulator follows each version from its write until some write that had seen it leaves it out. With 0.8.0's order planted as `knowledge-before-keys`, 26 of the first 40 seeds fail.
Twelve seeds took 25.9 s of processor time with the check, and 23.1 s without, in one run each on a busy machine.
