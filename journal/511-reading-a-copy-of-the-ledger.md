# Reading a copy of the earlier ledger

## The problem

[Journal 163](163-upgrading-a-store.md) started each old etcd member in place, on its real ports, with `--force-new-cluster`. In 10 of 38 upgrades of a healthy cluster, a reader was stopped by another.
The flag also dropped the last confirmed write, and did so in the only copy of the log. The server then committed the upgrade whether or not it had read anything.

## The rule

The server reads a copy, which listens only on Unix sockets and has no certificate. `etcd/earlier` is never written, so every try finds the same data.

| Way to get the last write | Outcome |
|---|---|
| Start the old members together, and let them elect a leader | It needs a majority of sound logs and their old addresses |
| Apply the log to the database ourselves | It needs a reader of bbolt and etcd's transactions |
| **Append a record that calls the whole log committed** | Chosen. 578639dc did the same for `--last-survivor`, and the code comes from there |

That commits entries which were never confirmed too, as a new leader would. The first plan was to go on comparing ledgers by revision, and it was wrong:
a deposed leader's uncommitted entries could then outrank the true ledger. They are compared by the term and index of their last entries, as in an election.

## A ledger that cannot be read

A server could refuse to start. But one damaged ledger of three loses nothing, and a ledger may be lost for good. So the server goes on, notes in `version.json` that the ledger is unread, and tries again at each start.
`status` warns meanwhile. What was taken in from files in between is provisional, and gives way to the ledger's records.
