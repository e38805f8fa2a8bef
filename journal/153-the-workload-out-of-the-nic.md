# The workload out of the NIC

## The problem

The NIC owned its host's workload, the out-of-band events and the scale-up link, and all their stepping was private. An engine without packets would have had to write every collective again.

## The design

A `WorkloadRunner` holds all of that for one host. `take_due` gives the messages that are due, and `on_delivered`, `on_acked` and `on_given_up` say that one is done. A `Host` holds a runner and a NIC, neither of which knows of the other.
`Node::take_over` gives a packet-level host a runner that another engine has driven, with the messages that were under way.

1. **A trait for the network, which the runner calls to post.** It would have made the model's private `Context` public. Not built.
2. **The network takes the due messages after each call (chosen).** Posting reads nothing that the runner writes, so posting a moment later changes no result.

Three things had to stay as they were to keep every digest.

- A slow receiver handles several packets at one instant, and what each one releases is posted before the next. So the host takes the NIC's steps and the runner's one by one.
- Messages that the NIC, the scale-up link and failed dependencies end reach the workload in one order. So the runner has the only list of them.
- Only the receiver's NIC knows whether a message that was given up had arrived. The host lets the runner ask it. Another engine knows that itself, and says so at the sender.

Deliveries now go through the completion queue, which every packet polled anyway. The NIC keeps the time of the runner's next timer, so no packet reads the runner's state.

## Figures

Callgrind counted a small program that drives the model alone: eight hosts on one switch, the `ideal` settings and 262,144 transmissions. The whole command crashes under valgrind 3.19, in `getcpu`.

| Millions of instructions | Before | With the runner | With [151](151-a-qps-own-round-trip.md) and [152](152-spraying-over-planes.md) too |
|---|--:|--:|--:|
| `dcqcn`, messages of 4 MiB | 233.0 | 230.4 | 233.7 |
| `hpcc`, messages of 4 MiB | 266.5 | 263.8 | 267.4 |
| `dcqcn`, messages of 16 KiB | 293.1 | 297.8 | 300.9 |

So a transmission takes about 10 instructions fewer, and a message about 440 more. The 14 runs of six shipped scenarios kept their digests.

The tests in `workload_runner.rs` drive flows, reads, collectives, a job and a crash through a network of fixed rates, from another crate. Each load ends with the same messages as under packets, and one is handed to packet-level hosts midway.

## Left for a fluid engine

- It makes its own records of the messages that it carries.
- The choice of a QP and of its path is still in the NIC's sender. `ecmp::Tracer` repeats it for one path.
- `take_over` starts fresh QPs and empty queues, so a window needs a warm-up.
