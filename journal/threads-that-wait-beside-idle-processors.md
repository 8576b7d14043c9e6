# Threads that wait beside idle processors

## The question for many machines

At the full size four threads of each depot waited for a processor, while a quarter of its machine idled. Is that the cell's doing or the kernel's, and does it cost clients anything?
One machine cannot say, since its depots share their processors. Ten depots with 8 processors each, at a quarter of the peak, are the least that has a depot's real load and threads.
