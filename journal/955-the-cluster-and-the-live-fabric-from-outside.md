# The cluster and the live fabric, tried from outside

The changes of journals [940](940-a-first-start-is-an-act-of-its-own.md), [941](941-servers-without-the-token.md), [950](950-tls-for-the-live-fabric.md) and [951](951-proof-for-an-unused-nic.md) were tried on the real programs, as an operator would.

## What held

- Servers that start from copied files wait for `init`. With every disk empty they deny nothing through three restarts, and nor does an empty first server of a cluster that has grown.
- A removed server's file stays refused after all servers restart, and after every disk is replaced in turn.
- Four servers of 8e71031c were upgraded one at a time with every record. Their files lost the token, an unused file of that release joined, and `change-token` shut the earlier token out. The cluster is down while its servers' tokens differ.
- A live fabric of 8e71031c on two network namespaces kept its messages, keys and positions through the upgrade, and through the loss of one machine's folder. A capture of the link showed payloads before the upgrade, and none in 10 MB after it.

## What was found

- [Earlier clients sent the token across the network](bugs/earlier-clients-send-the-token-to-an-upgraded-fabric.md), and [an empty server gave the hand-over key away](bugs/empty-server-gives-a-removed-one-the-hand-over-key.md). Both are fixed.
- [A server with an old disk trusts a removed server's file](bugs/old-disk-trusts-a-removed-servers-file.md), and [a message can fail up to 4 s early](bugs/message-fails-for-an-outage-from-before-it-was-sent.md). Both were left open.

## Under faults

Each run had 300 s of faults, and its clients greet with `hello 3`. The last two came after the two fixes.

| Seed | Parts | Faults | Promises |
|---|---|--:|---|
| 9551 | `live`, `cluster` | 70 | 45 kept |
| 9552 | `team` | 30 | 41 kept |
| 9552 | `impatient` | 37 | The judge crashed on a malformed request of the check's own prober, which the NIC had rightly refused. Without that event, 29 kept |
| 9553 | `live`, and `cluster` begun by `init` | 72 | 45 kept |
| 9554 | `impatient`, `team` | 58 | 62 kept, 1 untried, and 3 broken by one message that failed after 3.3 s of 5 |

For that message I first suspected the time without a link, which is added to every message's wait. Two scripts for that showed nothing. The held clock explains it, and 8e71031c shows it too.

## The test that waited for three servers

The cause of that failure in journal 900 is still not proved.

- **Addresses are the only candidate that I found.** Each server draws one of 16.5 million loopback addresses, and all use the same ports. About 1,300 draws beside about 170 addresses in use give a clash in about 1% of the runs of the whole suite.
  With a clash made by hand, one server of three exits with "cannot listen", and the other two wait for ever, as was seen.
- Two test processes get the same seed only if they read the same nanosecond, which is far rarer.
- No test listens on those ports at every address, and `cluster down` signals only a process that holds its lock.
- The team's etcd logged nowhere, so its end would not have been seen. A failed test now shows its log too.
