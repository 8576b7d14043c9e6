# Where the storm's time goes

## The question for many machines

On 32 processors, 280 cells fill the machine at a hundredth of the peak, and share one disk. So one machine cannot say what a depot waits for at the full peak.
0.7.0 refused 31 to 47% there, and collapsed at half of it. Resets have since become cheap. What is the limit now: the homes of the shared tag, slow homes, or something else?
That depends on all 240 ships and all 40 depots, so it takes 61 machines of 8 processors.
