# tcore-5: of two confirmed `APPEND`s of one session, the first is lost

Found by testing the core.

**How it showed.** An `APPEND` with a token got `UNCERTAIN`, the next one ran at another home, and the token's retry confirmed the first. The value had only the second.

**Cause.** A write may pass an uncertain one of the same command, since it overrides it. An `APPEND` builds on it instead.

**Fix.** Only a plain `SET` passes an uncertain `APPEND`.

**Test.** `given_up::one_that_ran_unheard_does_not_undo_a_later_write_of_another_kind` in the `sessions` tests.

**Cost.** That `APPEND` waits for the first one's home.
