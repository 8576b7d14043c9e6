# found/rights-4: `EXEC` runs with rights that were taken away

**Found by** a model tester, on 0.6.0.

**How it showed.** A user queued `GET`, `EVAL` and `DEL`, and then lost all keys. `EXEC` read a value that was written 3 s later, and deleted it.

**Cause.** Rights were checked only when a command was queued, and a script kept the rules of that moment.

**Fix.** If the users have changed since `MULTI`, `EXEC` checks every data command, script, message and watched key again, and gives its scripts the present rules. One refusal gives `NOPERM`, and nothing runs. Commands such as `INFO` are answered when they are queued, so they show nothing later.

**Test.** `exec_goes_by_the_rights_that_its_user_has_then` in `sessions`.
