# Loopback addresses are taken in turn

Local clusters and several tests use fixed ports on loopback addresses of their own. Those were drawn at random, which [journal 955](955-the-cluster-and-the-live-fabric-from-outside.md) estimates to clash in 1% of the runs of the suite.

An address must stay its owner's while a test has killed its server, and after `cluster up` has exited. That rules out three simple answers, none of which was built:

- Trying the port first misses a server that is down or has yet to start.
- A lock on the address ends with the process that chose it.
- The process id can come round again after 32,768 processes, and one process may need many addresses.

A counter in a file would do, but all users of the machine would need to write it. The kernel has such a counter already: `SO_COOKIE` gives each socket that is asked a number that no other gets until the next boot.
`own_loopback` adds a start from the boot id, so that a folder from before a reboot is no likelier to clash than by chance.

An address comes round again only after the kernel has counted 16.5 million cookies. Where it has no cookies or no boot id of its own, the address is random.
The test takes 50,000 addresses, of which chance would give about 75 twice.

A live fabric on one machine and the socket tests of `fabric-messaging` still draw their addresses. They take ports that are free and random too, so both would have to clash.
