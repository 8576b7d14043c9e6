# ttools-2: a collection that expires during an import stays for ever

**Found by** testing the operator's tools.

**How it showed.** Of 20,000 hashes with deadlines within a minute, three had `TTL` -1 after an import.

**Cause.** The key ended between two of its rows, and the next made it anew. `PEXPIREAT … GT` does nothing to a key with no deadline.

**Fix.** A row whose key may end within 10 s goes in a `MULTI` with `PEXPIREAT … NX`. If a batch takes longer than that, the keys whose end has passed meanwhile get the same afterwards.
Sending it with every row was rejected: it would undo a `PERSIST` that a client makes during the import.

**Test.** `transfer::a_collection_that_ends_during_an_import_does_not_stay_for_ever` fails without the fix.

**Cost.** One more round trip for each batch with such deadlines.
