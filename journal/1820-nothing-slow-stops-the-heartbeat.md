# 1820. Nothing slow stops a node's heartbeat

## The problem

A live node had one thread, whose clock messages were also its heartbeats. Three bugs had that cause: [a slow disk](bugs/slow-disk-of-a-nic-or-leaf-fails-messages.md), [a long history](bugs/fabric-with-a-long-load-never-recovers-from-a-restart.md)
and [many handshakes](bugs/large-fabric-on-two-machines-never-serves-after-down-and-up.md). In each, a turn outlasted the silence, the neighbours hung up, and the next meeting caused the same work again.
Reading found more of the kind: the copy of the durable state for a snapshot, the resumption of a load, a commit of 128 MiB, and the sync of a load's rows.

## The options

1. **Cut each piece of work into bounded steps.** That is a state machine for each of seven, and the eighth would bring the bug back. A sync cannot be cut at all.
2. **Send heartbeats from a thread.** One rule covers every piece, since a busy node is then a slow node, for which conservative synchronisation simply waits. But the whole fabric waits.
   A host with syncs of 2.5 s and a client that sends once a second would sync in every turn, so the fabric would make one step in 2.5 s. That was worked out, and not built alone.
3. **Move the work to other threads.** That suits a journal, whose effects are held until they are durable anyway. It does not suit a load's rows, which must be durable before the ACK leaves, at a simulated time that is fixed.

We took the second for everything, and the third for the two writes that clients cause.

## What was built

- `node/heartbeat.rs` sends `Busy` on every joined connection while the event loop has said nothing for a period. It stops after a minute, so that a hung loop is given up in the end.
  A stopped process stops both threads. A node that asks whether it may have been replaced now looks at how long it was silent, and not at how long its turn took.
- `DiskWrite` runs a journal's commit or a leaf's positions on a thread, and waits 10 ms for it. So a quick disk adds no turn to a message, and a slow one holds up only its own hosts.
  While a commit is out, the endpoint begins no round, which keeps the rule that a commit reaches the NIC's disk before any backup's. It only tells senders that their messages are being stored.
- Handshakes stay on the event loop, but none is thrown away for being slow. A NIC's window of calls begins at 4, grows by one with each answer within a quarter of the silence, and is halved by a slower one.
  A fixed small window was rejected on paper: 2,047 calls of five turns each, eight at a time, would take a NIC that restarts alone half a minute. A host's own call counts as its answer, which saves up to half of them.

Leaving TLS out of these calls would have been cheaper still. They say how many messages two hosts have exchanged, and connections between machines are promised to be encrypted.

## Results

These are single runs of the bugs' scripts, on a machine whose load was over twice its cores.

| Case | Before | After |
|---|---|---|
| 256 hosts on two machines and four cores, `down` and `up` | No NIC served after 200 s | 21 s |
| A switch restarts after 3 million messages | No link after 75 s | A message is delivered after 4 s |
| Syncs of 2.5 s at one NIC, 163 messages in 55 s | 0 delivered, 50 failed | 95 delivered, 0 failed |

One more run looked for the next limit. It had 256 hosts and 20 switches on two machines' addresses with TLS, all of this machine's busy cores, a background load, and the clients of `scripts/chaos load` on every host.
A leaf and a spine were killed, and the leaf's disk emptied. One machine was paused for 12 s, and later killed. Then both were taken down and up, and that `up` took 6 s.
All 91,483 messages were delivered once and in order. They waited 0.27 s at the median, 3.4 s at the 99th percentile and 15 s at most. `check` found all four promises kept in the joint record.

Kestrel's 2,048 hosts were not run, nor was a real partition or power loss at this size. After a restart of all of them, the calls between hosts are 64 times as many as here.

## What waiting costs

The fabric waits for a busy node for up to a minute, where it gave one up after 2 s. A load runs at the speed of the slowest disk of its hosts. Each node has one more thread, which wakes eight times in a silence.
