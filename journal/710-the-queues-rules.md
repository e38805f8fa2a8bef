# When a run fits no worker, and whose run gives way

Only the chosen option of each table was built.

## Remembering a large worker that has left

| Option | Outcome |
|---|---|
| A server that has just started waits for 5 minutes in any case | Every new cluster would be slow to say that a run is too large |
| A key in etcd | It is lost with the ledger, and so in every loss of all power |
| A record in the stores | It would be kept for ever, although it matters for 5 minutes |
| **A file in each server's folder, and a field in its heartbeat** | Chosen. A server tells only what it has seen itself, so the figure cannot circulate for ever |

## A split run whose leader lacks memory

| Option | Outcome |
|---|---|
| The leader waits until all followers have come | No other run is handed out meanwhile |
| Try again at once whenever one was missing | A follower that is too small never comes, and each attempt holds up the queue for 5 s |
| **Try again after a pause that doubles, while others were busy or have just left** | Chosen. In the end the queue is held up for 5 s in about 70 |

## Counting suspended runs

| Option | Outcome |
|---|---|
| Count helpers, as the choice for a free core does | Suspended runs still count for their owner, who then loses too many |
| Have workers report them in their heartbeats | Three servers decide within the same 2 s, and each takes a core |
| **A transaction that depends on the last suspension** | Chosen. Heartbeats only remove the suspensions that have ended |
