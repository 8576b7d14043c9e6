# status-2: after a restart in the dark, a ship counted writes that it had sent

**Fixed. Found by** `returns::a_dark_ship_foresees_a_backlog_of_edits_and_a_few_large_values`, in 2 of 16 runs on a busy machine. `backlog_bytes` said 8.9 MB, and 1.9 MB crossed.

**Cause.** What the core has confirmed is saved only every 10 s while confirmations keep coming. A ship that stopped within seconds of going dark had not saved the last ones.

**Fix.** They are saved at the first count after a range has gone dark. A crash before that count can still make the figure too high. What is sent never depended on it.
