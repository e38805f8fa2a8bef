# 1821. Neighbours go on from bookmarks

## The problem

Neighbours that met told each other [every outcome of the load](bugs/fabric-with-a-long-load-never-recovers-from-a-restart.md), because either might have an old disk. So a meeting cost as much as the fabric was old.

## The options

1. **A count of what was sent.** It is wrong as soon as either disk is rolled back.
2. **Digests of each host's outcomes up to a time.** That needs nothing on disk. But outcomes arrive out of order, so the digests need a sorted index, and only the side that is ahead can check one, which takes a second exchange.
   Frames would have to wait for that exchange, since an outcome must travel ahead of its ACK.
3. **A hash of the sender's list up to a place, which the receiver logs.** A node's list has the order of its event log, so it is the same after a restart. The receiver's log has each bookmark behind what it covers, so the two are rolled back together.

Only the third was built (`crates/live/src/bookmarks.rs`). The bookmarks travel in the two messages that join a link, so no frame waits.

A block has 4,096 outcomes, and a fabric with fewer logs no bookmark. A neighbour offers its latest bookmark and earlier ones at doubling distances. So after an old disk, about twice what it lost is sent at most.
A node with an empty disk is sent everything, as is each node at its first meeting after an upgrade. [The heartbeat's thread](1820-nothing-slow-stops-the-heartbeat.md) keeps the links up meanwhile.

## What still grows with age

A process reads its whole event log when it starts, and keeps every outcome in memory. With 3 million messages a switch's restart took 4 s in all. A restarted NIC also replays its load's history, while the fabric waits.
