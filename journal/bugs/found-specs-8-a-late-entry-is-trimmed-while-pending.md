# found/specs-8: a late entry is trimmed while it is pending

**Fixed.** A model tester gave a returning ship's 20 entries to a consumer that died. One more `XADD MAXLEN` took them all, and `XAUTOCLAIM` dropped them.

**Cause.** A reprieve ended when each group had been given the entry.

**Fix.** It ends when each has acknowledged it, or at the horizon. A group that has been given an entry is no longer a witness that it came late, and the
entry that would be one may have been deleted. So a higher entry of another cell counts too, if the one before it has gone.

**Cost.** A trim looks at up to 100 pending late entries one by one. Beyond that a pending entry spares the rest of its reprieve.

**Tests.** `stream_entries::a_late_entry_is_spared_while_it_is_pending`, and the one after it.
