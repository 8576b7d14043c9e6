# open-ledger-5: a token's script runs again on a cluster port after a move

**Mended.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/ledger`.

A script under a token changes nothing: an empty queue, a lock that is taken, a missing key. After a plain `MESH MOVE` its repeat runs anew, writes, and gets another reply.
So does a transaction with one failed command, and a lone command that had got `WRONGTYPE` or `SHORT`. In the script the repeats removed three later, confirmed writes, in 2 of 2 runs. Ordinary ports were right in all 92 cases.
A client that repeats only what was never answered sees just a late first run, so it is mild.

**Cause.** Work that changed nothing gets a receipt only if it has a `first_write`, which a program is not, and no error (`session/src/work/executor.rs:709`, `761`).

`a_tokens_script_runs_again_on_a_cluster_port_after_a_move.py`

**Fix.** A script that may write now gets a receipt though it changed nothing, and so does a transaction in which any command succeeded. The script's repeats then get their first replies.

**Test.** `once::nor_does_its_script_or_its_transaction_with_one_failed_command`.

**Cost.** Such a script is a write, with a dot that is synced, as a plain command that changed nothing already was.

**Left.** Work that gave nothing but errors, such as a lone `WRONGTYPE` or `SHORT`, still runs anew at the next leader. A receipt says only that the write has run, and must not stand for a refusal. It would need a new form of receipt. Marked: `once::nor_does_its_command_that_gave_only_an_error`.
