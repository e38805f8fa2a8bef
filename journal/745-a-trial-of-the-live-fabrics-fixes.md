# A trial of the live fabric's fixes

An outside trial of the fixes in [journal 740](740-leads-and-limits-of-the-live-fabric.md) found five bugs.

| Bug | Outcome |
|---|---|
| Machines ran different plug-ins | [Fixed](bugs/machines-of-one-fabric-run-different-plug-ins.md) |
| A history that had been given up was served | [Fixed](bugs/restore-after-an-accepted-loss-is-not-refused.md) |
| An idle NIC refused the latest folders | [Fixed](bugs/idle-nic-refuses-the-latest-folders-after-a-refused-restore.md) |
| A client could not reach the earlier build's nodes | [Fixed](bugs/client-cannot-reach-earlier-nodes-after-one-machines-down.md) |
| A replaced machine could not join an upgraded fabric on loopback | The program is unchanged. The manual now gives the upgrade step, which is to give the new machine the fabric's token |

In the last case, the fabric's token is the user's secret itself, while a new folder derives its token from that secret.
To undo the derivation would again let one fabric's token open all of that user's fabrics, which is worse than one more step.
