# guard-1: `JSON.MGET` of 20 tiny documents gets `OOM`

**Found by** testing the guards.

**How it showed.** Its filter had the pattern `^\w{1,30}@`.

**Cause.** The fix of guards-4 compiled the pattern for each key, and charged 21 MiB each time.

**Fix.** A path keeps its compiled patterns for the whole command. A `MULTI` of many such commands still adds their room up.

**Test.** `growth::a_pattern_takes_its_room_once_for_all_the_documents_of_a_command`.

**Cost.** None.
