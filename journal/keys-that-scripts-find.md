# Keys that scripts find

A script learns some of its keys only as it runs. Sessions, fences, reading ahead and leaders all go by keys, so each must be told of those.

## The design

- **Reach.** To its session and the router, a script is a command on the whole tags of its keys. Debts, fences, doubts and losses are kept by *place*, which is a position, a tag or a wider stretch.
- **Gate.** Between two tries, the keys that were found pass the check that declared ones have passed: the session's need, and reading ahead. A request that must wait is held with those keys. One on its connection's thread goes to the router.
- **Widening.** A key beyond the reach sends the script back, with the rest of its flight. It comes again with that tag, and the next time with all that its session cannot have passed it on. Nothing follows a script in its flight but to the same replica.
- **Glimpses.** A try that meets a key which it has not locked takes that key's shard if it is free, and goes on with the real value. It is always undone, so it need pass no gate.

## A script that declares no key

Django Channels sends one before each receive. It ran only at a cell that holds everything: its first try there found a key, and the job was then placed by that.
Widening that path would have left out transactions, which are placed by their other keys, and tokens, whose receipts are looked for before any key is found.
So the client's cell now runs such a program with no key locked, up to its first data command, and the script carries that key as a step of its own. From there on it is a script with a declared key.
That costs one more start of Lua, and runs twice a script that calls something and never uses a key. The older path stays for cells that have not heard of the upgrade's finish.

## What was not chosen

- Waiting for a whole tag's need at the home. Behind a backlog that is the whole backlog, where a found key takes one fetch.
- Sending the script back for each further tag. One that names keys by a counter might never find the same key twice.
- Keeping a try that has glimpsed. The gate, the lease and a token's receipts would all have to be judged with keys locked.

## Costs

A pipeline of forwarded scripts waits whenever the next goes to another replica. A script that was given up fences its whole reach. Until an upgrade from 0.6.0 is finished no script is sent back,
so a forwarded one's keys of other tags are read ahead, but not ordered with its session.
