# Exact sums that still round like Redis

## Problem

Two promises pull apart. On one cell, `INCRBYFLOAT` and `ZINCRBY` must reply as Redis does, which rounds at each step.
Across cells, the sum must not depend on the order of arrival, so nothing may round.

The way out is to compute the result as Redis would, and to replicate the exact difference from the value before. The
question was what number type can hold those differences.

## Options

| option | why not |
| --- | --- |
| add floats in order of actor | it converges, but a cut is then a float subtraction: 1e18 + 0.25, less a cut of 1e18, is 0 |
| 128-bit fixed point | scores run from 1e-308 to 1e308, and `INCRBYFLOAT` to 1e4932 |
| exact binary fractions | a counter is decimal text, which has no such form, and merged scores would show 0.30000000000000004 |
| exact decimals (chosen) | |

A score enters as the shortest decimal that reads back as the same float. So one cell's sum is always exactly Redis'
result, and 0.1 ‖ 0.2 merges to 0.3.

`INCRBYFLOAT` in Redis adds in x86's 80-bit `long double` and prints 17 places: 5000 + 0.1 gives
`5000.10000000000000009`. Clients see those digits, so we do that arithmetic in software (`rustc_apfloat`). Cells on
other processors give the same digits.

## A wrong guess: floats are rare, so they may be slow

The first version kept whole numbers in an `i128` and everything else in a heap-allocated big decimal. Timing every
command beside Valkey put `HINCRBYFLOAT` at 0.27 of its rate and `ZINCRBY 0.1` at 0.40, among the worst gaps. Amounts of
up to 38 digits now stay inline, and reading and printing a `long double` take one 128-bit operation each. Property tests
hold both short ways to the libraries' results. The present rates are in
[the figures of 0.2.0](figures-of-0.2.0.md#commands).

## Departures from the model

- A run keeps no count of its steps. The count only served to find the highest cut, and the sequence number of the last
  increment that the cut saw orders cuts the same way. That saves a field in every run.
- A run's part is named by its actor and a slot number, with the round and the first dot in the payload. Expiry can make
  an actor hold two runs in one round (see [expiry.md](expiry.md)).

## How it is checked

A million random commands got the same replies from one cell and from Valkey 9.1, in both protocols. That comparison
found two mistakes: `GETEX` checked the key before its options, and the rule that lets a merged sum step back into 64
bits also let `DECRBY` work on a huge float that one cell had written alone. It now needs two writers.
