# A removed user comes back after all voters are restored

**Found by** a model, in the project's own docs and journal.

**How it showed.** Both depots went back to backups from before the removal, and the one that had told the ships of it was retired before they linked. The core then kept the user.

**Cause.** The ships had only that depot's signature, and a retired depot's does not count, since it may be stolen.

**Fix.** Up to five core cells, the voters first, give the others their signature on the table. A ship gets them all from the one depot that it follows, or from a neighbour, and keeps them on disk.
Once it hears that its signer is retired, it shows the table under another's (`mesh/src/settings/seconds.rs`). That waits for the finish of the upgrade.

**Cost.** Up to five more signatures of about 550 bytes to each field cell for each change, and their signers' names on each new link.

**Test.** `settings::restored_voters_get_a_removal_back_though_its_signer_is_retired` and `a_restarted_neighbour_that_no_depot_told_gives_a_removal_back_whichever_depot_is_retired` in `mesh`.

**What stays.** The user still comes back if every signer that the ships have is retired. A ship has only one if its link ended just after the table came, or if a courier brought it. Courier files could carry the others, and do not.
With only retired signers no fix is possible, since the core has the same disks and is shown the same bytes in these two histories:

1. An operator removes the user, and the depot signs that for a ship. The voters are restored, and the depot is retired.
2. Nobody removes the user. The voters are restored, and the depot is retired because it was stolen. The thief signs the same table, and gives it to a ship that has not heard of the retirement.

Taking the table in the first lets a retired depot remove any user in the second, also the last administrator.

**It is now told.** A ship keeps a table whose signers no longer count, and shows it once on each link to a depot while it would change an entry there. The depot takes none of it, and both list the users as `users_in_doubt`.
A thief gains only a false notice. The marked test now checks that outcome: `the_core_names_a_user_whose_removal_…`. A ship that reaches the core only through a neighbour lists them alone.
