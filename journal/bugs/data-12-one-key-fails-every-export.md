# data-12: one key makes every export fail

**Found by** the list of known bugs of 0.3.0.

**How it showed.** A hash of 900 photos, or a document with a member named `$serde_json::private::RawValue`, left no file.

**Cause.** A page was always 1,000 members, which can pass the largest reply. `serde_json` gives that name a meaning, also when the cell dropped repeated keys through `Value`.

**Fix.** A scan's page ends at 4 MiB. The cell drops repeated keys in its own writer, and such a document is exported in base64.

**Test.** `transfer::no_key_is_too_large_or_too_odd_to_export`, and `a_repeated_key_is_dropped_whatever_the_other_members_are_called` in the types.

**Cost.** A small collection of large members no longer comes in one page.
