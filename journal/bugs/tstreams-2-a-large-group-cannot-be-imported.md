# A group with very many pending entries cannot be imported

**Open.** A model tester found it on real cells.

**How it shows.** With `--memory 256MiB`, an import of 60,000 pending entries often fails with `OOM`, and one of 150,000 did on each try. The stream has its entries, but not that group. Undelete brings the same group back.

**Cause.** An import writes a group in one command, so that no worker finds a part of it. That command has no bound.

**Why it is not split.** A cell ignores pending rows once their group has been read, so a worker beside the import would silently lose jobs. A fix must write the rows first and the group last, as `KEY.REVIVE` does. None has been tried.

**Test.** `transfer::undelete::a_group_with_many_pending_entries_comes_back_from_an_export` in `cells`, expected to fail.
