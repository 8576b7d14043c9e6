# open-tools-5: a home takes a file of changes though it has lost what that leaves out

**Mended.** Found by a model tester, on 0.8.0.

**How it showed.** A restored depot lacked another ship's write, which a dark ship had. That ship's `--changes` file gave `merged 0 items` and exit 0.

**Cause.** Where the file had no news, it demanded only its writer's own writes.

**Fix.** It demands all that it leaves out, as its chunks with news always did. So a home that merely lags can refuse it for a moment too.

**Tests.** `couriers::a_home_that_has_lost_another_ships_write_…` in `cells`, and the script in `tests/finds/tools`.
