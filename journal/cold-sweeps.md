# The kernel reads ahead for cold sweeps

**Problem.** A sender whose store was not in memory made one read of the disk for each document, on sixteen threads. That cost 30 µs each, which is more than all else that a sender does.

**What was missed.** Payloads were thought to lie in order of writing. But each flush writes its blob file in order of keys, so a sweep reads every file from front to back, many files in turn.
RocksDB tells the kernel that its files are read at random, which turns reading ahead off.

Single runs on four processors of a busy machine, with the stores dropped from the page cache four times a second:

| | a return of 400 MB to one home | the ship's CPU s/GB | a move of 500 MB | its CPU s/GB |
| --- | --- | --- | --- | --- |
| before | 128 MB/s | 10.0 | 128 MB/s | 13.6 |
| 64 threads | 122 MB/s | 12.3 | | |
| no such advice (chosen) | 233 MB/s | 4.2 | 210 MB/s | 7.2 |

**Cost.** The kernel also reads ahead when a client's read happens to follow cached pages. Cold `JSON.GET`s of evenly drawn keys read 9.0 kB each in place of 8.0 while little was cached, and 7.4 in place of 4.4 once a fifth was.
They took 89 to 93 µs against 71 to 95. The sweeps above read 2.5 to 3.6 times the bytes that they sent, in part since what was read ahead was dropped again.
Advising only a sweep's reads would avoid the first cost, but RocksDB shares one handle for each file, and does not tell where a blob lies.

In a store of thousands of blob files, one piece of a move has only a few payloads in each. The threads still serve that.
