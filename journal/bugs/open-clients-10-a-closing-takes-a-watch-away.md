# clients 10: ioredis loses its `WATCH` when a script is refused

**Fixed. Found by** a model, as tester.

**Showed as** an `EXEC` that overwrote a confirmed increment, with no failed call.

**Cause.** The connection closed in place of `BEHIND`, and ioredis went on with a new one that watched nothing.

**Fix.** Every closing in place of an error asks `is_replaceable`: no watch, open transaction, subscription or read mode.

**Cost.** A worker that sets `MESH READS` gets those errors.

**Tests.** In `sessions`: `ioredis_is_not_closed_for_a_refused_script_…`.
