# L8: reads gave old values beside a ship whose bytes were 80 s late

**Fixed. Found by** a model, in the manual, which had it as a limit.

**How it showed.** On simulated time, behind a line that delayed a ship's bytes by 200 s, default reads waited from the 38th second and gave the old value from the 81st.

**Cause.** [merges-10](merges-10-stale-behind-a-buffer.md) disconnected a field cell whose word was 80 s late, and kept it out for a minute. So a timer turned congestion into darkness.

**Fix.** The 80 s start again whenever the link's bytes are 10 s late. What is left catches only a cell that sends its clock on time and not its word, which no sound cell does.
That was kept, since it frees reads from such a bug, and lets the simulator find one.

**Cost.** A ship whose line or processor stays that far behind has default reads of its ranges refused at every replica, until it recovers or its link is cut. A thief can feign that.
Both could already do so with a word that was 38 to 80 s late.

**Tests.** `words::reads_wait_for_a_field_cell_whose_bytes_are_minutes_late` in `links`. `words::a_field_cell_that_goes_on_withholding_…` and `doubts::the_time_that_a_ships_own_link_…` had
demanded the disconnection behind a full buffer. They keep their times and assertions, but now hold back only the words.
