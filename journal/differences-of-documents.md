# The receiver says what it has, and the sender keeps no old versions

## Problem

Applications save a whole document to change one field, and the whole document crossed: 0.89 times the floor's bytes. After days in the
dark the sender has overwritten the version that the peer has, perhaps many times, and the peer may have overwritten it too.

## Options

- **Kept.** Each save works out how it differs from the last, and a version is stored with its differences from four ancestors.
  It needs no round trip. The loser is in `alternatives/edits-kept-by-the-sender.rs`, which measures both.
- **Asked.** The sender names a batch's keys. The receiver answers with a hash of each block of its own version, and the batch carries
  the other bytes: the method that [oversize frames](oversize-frames.md) already use.

4,000 of the drill's documents. Each save changes one or two numbers. Bytes in both directions over the floor's, without keys and dots:

| the sender has saved | kept | asked (chosen) |
| --- | --- | --- |
| once | 0.013 | 0.11 |
| 3 times | 0.029 | 0.21 |
| 10 times | 1.00 | 0.52 |
| once, and so has the receiver | 1.00 | 0.16 |
| cost | 5 to 7 µs and a read of the old value on every save at every cell; 19 to 128 B stored | 15 to 20 µs for each document sent, at both ends together |

Kept is far smaller when it works, and more ancestors would move its cliff. But a sender cannot see from knowledge whether the receiver
has replaced the base, so it needs a way to ask anyway. It changes the store, the log and frames, since homes must pass the differences on, and
it taxes every write for a link that may never be slow. Asked stores nothing, so it also works on data that 0.2.0 wrote.

Many saves of different fields are its weak case, at one block for each field. A second round over the blocks that differ would help, at one more round trip.

## Details that mattered

- **Two bytes for each block.** With 8 the signature alone would be 0.2 of the floor. Two suffice because a block is first tried where the
  last one ended, and one that is found by searching counts only with its successor. About one changed block in 65,536 matches falsely. A checksum
  catches that, and the frame is rejected and sent again with another seed.
- **The first 24 bytes are always sent.** A stored text starts with a name that is new with each save, and would cost a whole block.
- **The receiver keeps its versions until the batch comes.** Reading them again would fail for every document that it writes meanwhile.

## No loss on new documents

Batches wait for answers only once that saves a fifth of their values' bytes. Otherwise a few values of every fourth batch are asked about and
nothing waits.

At first every link began by waiting. At 600 ms the drill then took 19.9 and 20.0 s, against 19.1 and 19.3 s with no asking at all: one round trip.
Now a long link begins with a sample, and it takes 19.1 and 19.2 s. That costs a backlog of saved documents one round trip of whole ones.
A short one still begins by waiting, or a small backlog would be over before the sample came back.

That estimate first gave each batch the same weight. A backlog with one saved document in three then came down at 0.83 of the floor,
where it had gone up at 0.65. Weighing by the number of values gave 0.64 and 0.65, against 0.93 and 0.91 without differences.

## On real cells

6,000 of those documents from a ship, through two homes, to another ship, after every cell was killed. One or two fields of any type are changed.
The relay caps at 2 Mbit/s with no delay. One run each on a loaded machine; bytes in both directions over the floor's, and seconds.

| backlog | up, before | up, after | down, before | down, after |
| --- | --- | --- | --- | --- |
| saved again | 0.89, 30.4 | 0.097, 2.2 | 0.91, 32.4 | 0.097, 2.2 |
| new | 0.88, 29.9 | 0.88, 29.9 | 0.88, 30.5 | 0.89, 30.2 |
