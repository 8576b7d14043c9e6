# L3: two linked depots pop one element of a document's array

From the list of known bugs. The manual had it as a choice, against P73.

**How it showed.** Four cells that each sent `JSON.ARRPOP` ten times got 20 elements, most of them twice or more.

**Cause.** It was not in the table of deciding commands.

**Fix.** It decides, as every other pop does.

**The rest of its kind.** Every write was compared with the interface's list. No other takes a member and gives it to its client. `JSON.ARRTRIM`, `JSON.TOGGLE` and the `ZREMRANGE` commands
also depend on what they read, but hand nothing out, and the interface does not list them.

**Cost.** It waits for the key's leader and a second home, and a home that is cut off refuses it for up to 5 s.

**Test.** `one_winner::each_element_of_a_documents_array_is_popped_once` in `sessions`.
