# found/power-4: a full moment in a fill stopped the depot for good

**Fixed. Found by** a model tester, on 0.6.0.

**Showed as** "the disk failed" and a move that never ended, long after the room had come back.

**Cause.** A half-done ingestion can be finished only by a start, and nothing made one.

**Fix.** The cell [looks for room](disks-3-the-store-does-not-resume.md) each second, and starts itself again once there is some. Starting at once would end the process if the disk were still full, where it now serves reads.
Waiting inside the ingestion would hold up write-backs and a stop.

**Test.** `bad_moments::a_fill_goes_on_by_itself_after_a_moment_with_no_room`.
