# found/rights-8: `cjson` takes a cell far past its memory

**Found by** a model tester, on 0.6.0.

**How it showed.** Decoding 4 MB of nested arrays took a cell of 256 MiB to 640 MiB.

**Cause.** The text was parsed into a tree outside of Lua's memory. Encoding paid one byte for an escape of six.

**Fix.** Both decoders build straight in Lua's memory, and escapes are paid for. So are the texts of status and error replies, which had the same hole. The peak is now 146 MiB.

**Test.** `extremes` in `script`.
