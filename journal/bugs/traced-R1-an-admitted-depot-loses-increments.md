# traced-R1: a dark depot that is retired and admitted loses its increments

**How it showed.** It was traced from the black-box checker's records of 0.3.0. The depot was retired for 0.03 s and stayed dark past the horizon. A counter ended at 11 for 111.

**Cause.** `ADMIT` listed only field cells again. No roll call waited for the depot, so its run was folded, and what it added was set aside.

**Fix.** `ADMIT` lists a core cell as leaving wherever the range's history has an ended term of it. That is a new variant of `Change`, and the old one stays for stored logs.

**Test.** `comebacks::an_admitted_core_cell_is_waited_for_at_once_and_hands_its_writes_over_without_a_majority` in `crates/core/mesh`, which fails without the fix.

**Cost.** An admitted depot that stays dark holds back the rounds of its old ranges, as any dark replica does.
