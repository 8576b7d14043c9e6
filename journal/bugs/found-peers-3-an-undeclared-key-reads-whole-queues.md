# found/peers-3: a script with an undeclared key reads whole queues

**Open. Found by** a model tester, on 0.6.0.

**How it showed.** A script pushed to a list, added to a stream and wrote one undeclared key. Beside 20,000 jobs it took 15 to 20 ms, and beside none under 1 ms, against P95. On 0.7.0 and a busy machine, it took 35 ms against 2.

**Cause,** by the tester's reading. The first try is undone, which drops the keys' indexes. The second builds them again from every element.

**A fix** would have the indexes follow an undo. It was not tried: commands also put what they have worked out there, and each such part would have to be shown right after an undo.

**Expected to fail.** `large_keys::a_script_with_an_undeclared_key_reads_only_the_elements_that_it_uses` in `sessions`. It reads 40,011 rows, and 2 with the key declared.
