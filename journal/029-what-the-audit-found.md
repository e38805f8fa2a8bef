# Mending what the audit found

[The audit](../docs/promises.md) broke six promises. Options with no hash or figure were set aside by argument.

## An old disk and a server that was away

B and C go on while A is cut off. B returns from a copy made in that time, and C is down. A has seen nothing that B lacks, so the
[marks](017-returning-servers.md) agreed. A and B formed a quorum, and 23 of 73 confirmed results were done again.

| Option | Misses, or costs |
|---|---|
| Without a quorum, wait for all servers | After a power loss, one dead machine stops the cluster until someone acts |
| Wait if the other's log is much shorter | "Much" is 3 entries a second when idle, and far more under load |
| Write down whom the log went on without for 2 s, and do not take their word (b4b7d19) | A copy made within seconds of A's leaving. One more small fsync at each mark while a server is away |

We built the third first. Even the old disk remembers that A was away. It passed the audit's fault, and eight power losses under load, four
with one server left off. An early version believed any server that had *heard* of the log that far, and failed its test: A hears it from B's old disk.

But a copy made just as A leaves gives the same two disks as a power loss does, and no rule can tell those apart. A fault may cost time and never an answer,
so we use the first. It costs availability: with one server down, restarting another stops the cluster until the first is back or an
operator gives `--trust-this-disk`. If only etcd ends, its server still remembers the disk, and does not wait.

## Torn or corrupt?

A diary took all after its first bad page for a torn end, and so lost 160 deliveries to one bit. The journal's rule, that only the last
frame may be torn, does not fit: most of a diary's pages are not synced one by one, so a power loss can leave a hole before a good page.
A diary now begins with its synced length, written after each sync and made durable by the next. That costs a second block in each sync and no
second fsync. It also catches a file that was cut short.

A corrupt mark on a leaf is dropped, not refused. A switch may lose its whole disk anyway, and refusing would take a rack down.

## Rows of a commit that was lost

A NIC may lose a commit that its leaf never saw. Its diary then had those rows twice. Dropping doubles from the record would have
blinded `check` to real ones. Rows now carry the journal's mark, and a life that goes on from an earlier mark retracts them. It does so only once
the leaf has vouched, or a refused journal would take true rows with it.

## Whose fault is a full disk?

If it is the run's, one bad worker fails many runs. If it is the worker's, a run too large for any disk is tried for ever. So each such worker
counts against a run once, and a worker without room takes no runs. In ten faults, six commands had failed; now none does.

Trying this showed that a worker or server panicked when its *log* was on the full disk.

## Resting for the wrong reason

The scrub rested 20 times as long as a round took, and a round could spend seconds waiting for etcd in a partition. That fits the 78 s that the
audit saw once, though we did not reproduce it. The rest now goes by the number of files, and ends when a server regains its quorum.

## A slow message is not a stuck one

On real machines a 2 MB message on a lossy priority was told `failed`, with five behind it, and arrived 20 s later. Its NIC counted only whole messages as progress,
so one that took longer than `nic.give_up_after` to cross failed however well it was doing. A 300 kB message on a slow link shows the same with no fault at all.

The transport now tells the post office when more of a parcel has been acknowledged, and that restarts the clock. It stops counting once a copy has crossed whole
without a receipt: a receiver with a full inbox acknowledges every packet of every copy, and its senders must still hear `failed`. Waiting for the transport to give up
would have been simpler, but each copy has a clock of its own, so a dead host could have taken twice as long to report. That was not built.

## "Not saved", said too soon

Fetches sometimes said `saved: false, copies: 1` of a confirmed result. At first that was the truth, a moment after the audit had taken a disk, and we nearly narrowed the check.
Then it happened with two good disks, after a stall in etcd. A server asks only those whose leases hold, which would explain it. Now a fetch that finds one copy tries for 10 s
to find or make another, and the check stands as it was. The cost: while only one server can hold a result, each fetch of it takes 10 s.

## Repeats kept a hopeless run alive

A run that kills its worker is given up after six. A later audit saw one take down ten. We gave a run up only once no attempt was open, since another worker might yet manage it.
But idle workers repeat slow runs, and a dead worker's attempt looks slow for the 8 s of its lease. So one was nearly always open, and that could have gone on for ever.

Failing the run at its sixth loss was the simplest cure, but six lost repeats would then end a healthy first attempt. Now no attempt may *begin* at such a run, and those under way go on (`79cfe46`).
So up to two more workers than six can be lost. Our test had made its attempts one after another, and the audit before had passed by luck.
