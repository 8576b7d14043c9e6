# found/finder-4: a consumer that went on at another cell kept an old value

**Fixed. Found by** a model tester, on 0.6.0.

**Showed as** a key that never came again. A ship had forwarded its page, lost that home, and read the key at a home that lacked the write.

**Cause.** Only the ship knew that it had given up what it had shown, and only a call at the ship looked.

**Fix.** The cursor names each cell that forwarded a page. The next call asks that cell, and gives the page again if it has restarted, has given up writes, or stays silent.
Giving the page again at every change of cell was rejected: a consumer behind a load balancer would never get on.

**Cost.** One round trip after a change of cell. Until the upgrade to protocol 7 is finished no cell can be asked, so such a page always comes again.

**Test.** `changes::a_page_comes_again_at_another_cell_…` in `sessions`.
