# found/finder-5: a large document's fields counted as absent

**Fixed. Found by** a model tester, on 0.6.0.

**Showed as** a document of 10 MB missing from a match, and found by its negation.

**Cause.** All paths of an index shared one command's limit on work, and a path that failed had no matches. `RETURN` and `LOAD` did the same.

**Fix.** Each path has its own limit. If it passes that, the index has the key as unknown, and a query that reads it fails and names the key.
A record that 0.6.0 has stored stays until its key is written or the index is made again.

The tester's leads were small wrong matches. `@n>inf` matched `inf`, and now matches nothing. `@w:*` matched keys with no such field, and `co*id` was read as two words: both are now refused.
`İzmir` still differs from `izmir`, as in Unicode's own folding of case.

**Tests.** `queries::costly_paths_…`, `a_path_that_is_too_broad_…` and `a_condition_matches_only_what_it_says_or_is_refused` in `sessions`.
