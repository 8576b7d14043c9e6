# Handing over fetched keys ends the fills of other ranges

**Found by** a model that read the code for [found/suite-1](found-suite-1-a-move-gives-old-values-behind-a-backlog.md).

**How it showed.** Only in the test below. A depot that left one range with fetched keys, while another was reserved for a fill, neither reserved nor accepted that other one afterwards. Its move could stall.

**Cause.** The handover accepts its range for a moment, and then put back the accepted spans. Those leave out the reserved ones.

**Fix.** It puts back both (`Replica::kept`).

**Test.** In the links' `old_values`: `handing_over_fetched_keys_leaves_the_fill_of_another_range_alone`.
