# seeds-5: under the smallest limits, empty frames crossed in pieces

**Fixed. Found** by the shrunk script of seed 8017203, in which a home was still joining 60 s after the faults had ended.

**Cause.** A frame was set aside as too long if it outweighed three batches and one unit. That left out what a frame weighs by itself. With the seed's batches of 1 byte,
even an empty frame was too long, and took an offer and several pieces, each a round trip. The links never stalled, but carried about one frame a second.

The first guess was shipping, which had only shifted the timing. With a first step of `wait 7`, `wait 17` and so on to `wait 397`, the script failed as follows.

| build | failures in 40 |
| --- | --- |
| before shipping | 12 |
| with shipping | 14 |
| with fills too | 9 |
| with the fix | 0 |

**Fix.** The bound includes the weight of a frame and a key. That adds 480 bytes to a real cell's bound of over 128 KiB.

**Test.** `an_empty_frame_is_never_too_long_for_a_batch` in `cellmesh-sync`.
