# A renamed queue gave elements twice

**Found** by a model tester.

**How it showed.** 120 of 440 elements were both popped and renamed.

**Cause.** `RENAME` did not decide, though what it writes is what it has read.

**Fix.** It decides. `DEL` and `COPY` stay plain, since one gives nothing and the other takes nothing.

**Test.** `an_element_is_popped_or_renamed_with_its_list_and_not_both` in `sessions/one_winner.rs`.
