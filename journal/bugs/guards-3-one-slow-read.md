# guards-3: one slow read stops the whole cell

**Found by** the list of known bugs of 0.3.0.

**How it showed.** `HSCAN` with a long pattern held `GET`, `PING` and `MESH STATUS` for 15 s and more.

**Cause.** Matching had no bound, a command holds its shard, and the status locked every shard.

**Fix.** Patterns have limits, and matching counts towards a scan's page. A path has a bound on its steps, its passes over the document and its regular expressions. Figures skip a shard that stays busy. A value of over 1 MiB moves to an annex, as one of many parts did.

**Test.** `bad_input::no_pattern_makes_a_page_take_long`, `json::tests::commands::a_small_request_cannot_ask_for_endless_work`, `threads::figures_do_not_wait_for_a_long_command`.

**Cost.** The new limits, which are in `docs/clients.md` and `docs/documents.md`.

**Still open.** A long command still holds its shard and not only its key, and a transaction can repeat a bounded command any number of times. Once eight threads wait for that shard, other clients wait too. `threads::a_long_command_holds_up_only_its_own_key` is expected to fail. Taking the entry out of its shard changes how a write-back cuts an epoch, and was not tried.
