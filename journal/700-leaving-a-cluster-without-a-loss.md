# Leaving a cluster without a loss

[Journal 553](553-left-to-check.md) had five suspected losses, and a lead on rival lists of servers. All were real, and an outside trial found five more faults among rival lists.

## Rival lists

[Journal 640](640-the-leads-and-admitted-limits-of-the-servers.md) tried to keep results by choosing the right list. No choice can do that, since both lists may have saved results.

| Option | Verdict |
|---|---|
| More cases for which list stays | Two histories that have both saved still lose one |
| A server with results of its own refuses to leave | Nothing is lost, but the results are denied until an operator acts |
| The others copy its feed | They would have to call, and trust, a server that is on no list |
| **It hands its records and files over before it ends** | Chosen. The choice of the list now decides only who goes on working |

Only the last was built. The leaving server stores the list last, so one that is killed begins again. Its records go in as those of any disk that returns.

| Case | Fix |
|---|---|
| Old images give way | [They hand over](bugs/old-images-give-way-with-the-only-copies.md) |
| The later list is overruled | [So do its servers](bugs/overruled-servers-end-with-the-only-copies.md) |
| A server is restarting | [It goes back to work](bugs/later-disk-expels-a-restored-server-that-restarts.md) |
| A number is used again | [Addresses and authorities are compared](bugs/server-from-before-a-restore-takes-the-place-of-a-working-one.md) |
| A rescue | [It counts as the operator's word](bugs/restart-after-a-rescue-lets-a-later-disk-expel-the-survivors.md) |
| That word is restored from a backup | [It ends no working list](bugs/two-old-disks-that-were-once-trusted-expel-three-working-servers.md) |
| A second restore | [Overruled lists are named](bugs/second-restore-lets-a-later-disk-expel-trusted-servers.md) |
| An old image has caught up alone | [It does so again](bugs/old-image-of-the-first-server-counts-without-catching-up.md) |

Until the handover has ended, each history still denies the other's results. Servers whose disks and files are all old cannot know of the other history before they hear it.

The other suspicions were [a timer in place of an answer](bugs/stalled-servers-let-a-deletion-take-a-confirmed-result.md), [the reruns of a second save](bugs/saving-again-with-fewer-reruns-replaces-the-saved-ones.md) and [the key that signs for a new server](bugs/add-server-signs-with-the-key-of-a-server-that-never-joined.md).

## A removed server's file

| Option | Verdict |
|---|---|
| Drop its authority | The first servers share one |
| etcd trusts only the certificates of the servers on the list | Every member would restart for a removal too, and a server that is not yet known could not join |
| **A revocation list** | [Chosen](bugs/removed-servers-certificate-stays-valid.md). etcd reads it for each connection, so nothing restarts |
| `remove-server` changes the token | Every user and worker would be shut out at each removal, and the manual promises that an earlier `cluster.toml` works |
| Servers have tokens of their own, and only a hash of the team's | It does nothing for the files that exist, and breaks the documented way to change the token. It was not built |

So the token stayed valid until the operator changed it. After that the file opened nothing, where before it took a new cluster. [Journal 941](941-servers-without-the-token.md) took the token out of the file.
