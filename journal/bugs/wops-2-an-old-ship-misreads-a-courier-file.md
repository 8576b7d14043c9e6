# A ship on 0.6.0 misread a courier file from a finished core

**Found by** a model tester, on real cells of two releases.

**How it showed.** After `MESH UPGRADE FINISH FORCE`, the ship showed an undeleted document as rubbish, and a merge there replaced it everywhere.

**Cause.** Every courier file had version 6, whatever forms its rows had.

**Fix.** A file has the version of its writer's store, and packing fails if that rises meanwhile. A cell merges no record before its own store has the file's version. A depot takes that only from signed settings, since a stolen ship could claim any.

**Cost.** After the finish an old ship gets no data until it is upgraded.

**Test.** `an_old_ship_takes_courier_files_until_the_finish_and_then_refuses_them` in `cells`.
