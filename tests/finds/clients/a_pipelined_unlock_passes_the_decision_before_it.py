"""A lock's holder, at a depot that lacks the tag, sends SET doc a, and then APPEND doc b and DELIFEQ lock in one pipeline. There is no fault.
A client at the leader waits until the lock is free, and takes it and appends c in one transaction. A pipeline's decisions keep their order
on a tag (P162), so the text must be abc. With `control` the holder waits for APPEND's reply before it unlocks."""

import collections

from rig import *

net = Net(5, relayed=["depots"], delay=0.02)
texts = collections.Counter()


def run(tag, cell, leader):
    first, second = net.c(cell), net.c(leader)
    for i in range(6):
        doc, lock = f"{tag}{cell}doc{i}", f"{tag}{cell}lock{i}"
        assert first("SET", lock, "first", "NX") == "OK"
        time.sleep(2.2)
        assert first("SET", doc, "a") == "OK"
        if CONTROL:
            assert first("APPEND", doc, "b") == 2
        first.s.sendall((b"" if CONTROL else encode(["APPEND", doc, "b"])) + encode(["DELIFEQ", lock, "first"]))
        until = time.time() + 10
        while second("GET", lock):
            assert time.time() < until
        assert second.pipe([("MULTI",), ("SET", lock, "second", "NX"), ("APPEND", doc, "c"), ("EXEC",)])[-1][0] == "OK"
        if not CONTROL:
            assert isinstance(first.read(), int)
        assert first.read() == 1
        time.sleep(0.3)
        texts[second("GET", doc)] += 1


for t in [
    spawn(run, tag, d, net.leader(tag))
    for tag in ("{%s}" % t for t in "abcdef")
    for d in net.depots
    if d not in net.homes(tag)
]:
    t.join()
verdict(set(texts) == {"abc"}, f"the texts are {dict(texts)}")
