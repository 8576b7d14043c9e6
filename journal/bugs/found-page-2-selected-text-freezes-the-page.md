# Selected text froze the status page with no sign

**Found by** a model tester, in a browser.

**How it showed.** It still said that every cell was linked 8 s after a ship had stopped.

**Cause.** A part with selected text is not redrawn, so that it can be copied.

**Fix.** Such a part is dimmed, and the badge says so.

**Test.** `a_phone_shows_times_refusals_and_slot_numbers_and_keeps_selected_text` in `cells`.
