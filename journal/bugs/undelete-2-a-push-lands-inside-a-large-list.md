# A push during the undelete of a large list landed inside it

**Found by** a model, by reading the code.

**How it showed.** `RPUSH` between the two pages of a list of 10,050 ended at index 10,000. That list was made by single `LPUSH`es.

**Cause.** The push took a rank just after the last element that had come back, and the next page kept its old ranks.

**Fix.** The first page notes the list's last rank, and pushes go after that until the list is whole. Bringing the last element back first was rejected, since a worker could pop it out of turn.

**Test.** `revival_edges::a_push_between_the_pages_of_a_list_ends_after_them_all` in `types`.
