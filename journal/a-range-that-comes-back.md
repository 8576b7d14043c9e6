# A replica that did not move forward

[Sessions](sessions-checked-at-the-server.md) rest on a replica only moving forward. One that drops a range and gets it again normally does, since every home had all of it
before the drop. In simulator seed 9401208 the only copy was then wiped, an operator recovered the slot, and it moved back empty. What the cell
had shown before the drop paid the debt, and a session read an older value instead of being ended.

What a link has shown of a range is now forgotten when the range comes back to that replica. Forgetting it when the range leaves would race
with late answers, whose reports are differences from the earlier ones.
