# clients 8: `XREADGROUP` over two streams hides a lost answer

**Fixed. Found by** a model, as tester.

**Showed as** a reply with only the first stream's entry, and no error later, 4 times of 4. The second's entry counted as delivered.

**Cause.** Once a stream had given entries, any failure of the next was dropped.

**Fix.** Only a refusal is dropped. `UNCERTAIN` is the reply, or closes the connection of a call that waits.

**Cost.** The first stream's entries then have to be read from its pending list too. Under `NOACK` they are lost, with that error.

**Tests.** In `sessions`: `one_streams_entries_do_not_hide_…`.
