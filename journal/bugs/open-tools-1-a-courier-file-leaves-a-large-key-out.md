# open-tools-1: a courier's file that meets a move leaves a large key out

**Mended.** Found by a model tester, on 0.8.0.

**How it showed.** `courier unpack` printed `merged 200000 items` and exited with 0, and no depot ever showed the hash. Its slot had moved meanwhile.

**Cause.** For each chunk, the depot asked anew what it keeps. So a key's first pieces were staged at one home and its last at another. A staged piece counted as merged.

**Fix.** Two rules:

- A range has one destination for the whole file. If that stops taking it, the command fails and asks for a second run. This also keeps a token's receipt with its write.
- After the last record, `CutKeys` demands each key that came in pieces, and a demand no longer counts what is only staged. That holds whatever has dropped a piece, and for the handover after a late mount too.

The demand is an empty chunk with a base, which files of changes already had. So no message is new, and a home of 0.8.0 refuses it too if it lacks a piece.
Demanding all of the file at its end was weighed: a slot that had moved after its part was merged would then fail a long run for nothing.

**Cost.** A run now also fails if a slot leaves the unpacking depot itself before its part is merged, or a large key's slot leaves its home before the end. A second run merges the rest.

**Tests.** `couriers::` in `cells`, and the script in `tests/finds/tools`.
