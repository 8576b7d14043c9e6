# `REVOKE` could spare a stolen certificate

**Found by** a model, by reading the code.

**How it showed.** A cell was renewed twice, and its third certificate had linked only to a depot whose news had not spread. `REVOKE` elsewhere said `OK`, and the second stayed valid for good.

**Cause.** It goes by the newest certificate in its own cell's gossip.

**Fix.** A core cell that hears of a revocation, and has itself met a newer certificate of that cell, raises it to that one. Asking all core cells first was rejected, since one dark depot would then block a revocation.

**Cost.** A certificate that links to a depot before the revocation reaches it counts as met, so those before it are shut out too.

**Restarts.** At first a depot forgot at a restart which certificates it had met. Once the upgrade is finished it now saves them with its settings, which costs one write for each new certificate.

**Test.** `revoking::` in `mesh`.

## Other uses of gossip

| use | finding |
| --- | --- |
| `RECOVER` | It calls the homes. Gossip can only spare a home, and never gives one up or chooses an heir. |
| `SHORT` for a cluster client's token | It takes a third cell's link for reach. No wrong answer could be shown: `short_tokens::` in `sessions` tries a slow home, and one that only a third cell reaches. |
