# Handing over, again

An outside trial found four faults in the handover of [journal 700](700-leaving-a-cluster-without-a-loss.md).

| Fault | Outcome |
|---|---|
| A server that is removed after a restore is not revoked | [Fixed](bugs/server-removed-after-a-restore-is-not-revoked.md) |
| Servers that c35146c9 added never hand over | [They hand over](bugs/servers-added-before-an-upgrade-never-hand-over.md), and still do not exit |
| A sweep fails before its files arrive | [Fixed](bugs/handed-over-sweep-fails-before-its-files-arrive.md) if the departing server has the files. The other case was not tried |
| A removed server with an earlier folder never ends | [Fixed](bugs/removed-server-with-an-earlier-folder-never-ends.md) |

For the second, overruling the list that has no endorsements was weighed and not built. An overruling list takes in the rival's authorities, so the token alone would get an authority trusted.
