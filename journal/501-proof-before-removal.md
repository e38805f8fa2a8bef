# A server is removed only after a proof

An outside trial lost saved results in three ways through `remove-server`. [The guard](265-checking-the-cluster-after-its-growth.md) judged by heartbeats, exempted the newest server and knew nothing of machines.
It also came before the copying, so the leaving server's copies were given up while each file was one short.

## Where copies belong

`Placement` is now the one answer for saves, repairs, removals and `status`. It takes the first servers in the file's order that can hold it, and makes sure of two machines.
Spreading the copies over as many machines as possible was the other option. It lost because it would move files in clusters that keep the promise already, and would fill a lone server sooner.

Servers can differ for a moment on each other's machines, so two could each give up a surplus copy on the other's word. A server now keeps a copy that anybody has asked it to hold since it began to hand it over.

## Removing

| Option | Verdict |
|---|---|
| Ask afresh, and then remove as before | A disk that is lost during the copying still takes last copies with it |
| Remove first, and let the server go on serving | It does nothing for a server that is away, and a removal that cannot be completed cannot be taken back |
| The command drives the copying, and servers remember it only for a while | A server that restarts would put new files on the leaving one again |
| **The list marks the server as leaving, and a second change removes it** | Chosen |

Only the last was built. A leaving server refuses new copies, and names those that it has confirmed for records which are yet to be written.
The first server that works then has every file checked and fsynced where it belongs. It asks every disk again at the end, since that may have taken hours, and then proposes the removal.
If the proof fails, it proposes that the server stays, with the runs at risk, and the command prints that.

## Costs

- A removal reads every copy in the cluster once. That was not timed on a large store.
- Files that no server has are no longer excused when the leaving server is away. The operator deletes their runs first.
- The last server of a second machine cannot be removed.
- A removal that has begun cannot be called off. It ends by itself, one way or the other.
