# ttools-13: `RELEASE` at a ship with a full disk never drops the data

**Found by** the tester of the operator's tools.

**How it showed.** A minute after the release the ship was still leaving, and refused writes. Nothing was lost.

**Cause.** Not traced. By the code, the handover's note and the drop need the log, which refuses both below its reserve.

**Fix.** **Open, and not tried.** It has no test.
