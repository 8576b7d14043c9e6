# One damaged value in one backup stopped the whole `undelete`

**Found by** a model, as tester, on real cells.

**How it showed.** None of 2,001 keys came back, though another backup had the value. `export --backup` wrote nothing.

**Cause.** The first backup that had seen all writes was read, and any refusal ended the run.

**Fix.** A backup that has lost a payload of a key is merged with the others, which fill it in. If none can, that key alone is left out and listed, and the command fails at its end.

**Test.** The test of [open-operator-1](open-operator-1-a-backup-deletes-the-only-sound-value.md).

**Cost.** None without damage.
