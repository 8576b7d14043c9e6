# A group with very many pending entries could not be imported

**Found by** a model tester, on real cells.

**How it showed.** With `--memory 256MiB`, an import of 60,000 pending entries often failed with `OOM`, and one of 150,000 did on each try.

**Cause.** An import wrote a group in one command, so that no worker would find a part of it. That command had no bound.

**Fix.** A group of over 2,000 rows goes in pieces, and its birth comes last (`stream/unborn.rs`). Each piece says how many rows came before it. If a client or another import has removed those, the import fails and can be run again.

**Tests.** `transfer::undelete::a_group_with_many_pending_entries_comes_back_from_an_export` in `cells`, and `groups::tests` in `transfer`.
