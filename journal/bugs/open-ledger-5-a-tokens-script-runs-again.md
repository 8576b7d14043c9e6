# open-ledger-5: a token's script runs again on a cluster port after a move

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/ledger`.

A script under a token changes nothing: an empty queue, a lock that is taken, a missing key. After a plain `MESH MOVE` its repeat runs anew, writes, and gets another reply.
So does a transaction with one failed command, and a lone command that had got `WRONGTYPE` or `SHORT`. In the script the repeats removed three later, confirmed writes, in 2 of 2 runs. Ordinary ports were right in all 92 cases.
A client that repeats only what was never answered sees just a late first run, so it is mild.

**Cause.** Work that changed nothing gets a receipt only if it has a `first_write`, which a program is not, and no error (`session/src/work/executor.rs:709`, `761`).

`a_tokens_script_runs_again_on_a_cluster_port_after_a_move.py`
