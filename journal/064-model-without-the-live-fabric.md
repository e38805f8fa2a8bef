# 064: The model does not know about the live fabric

## The problem

An outside review found the live fabric inside the model. One flag, `Fabric::is_live`, switched on several unrelated things in the NIC, and a
message whose id was 2⁶³ or more had a shorter back-off. Someone who read the retransmission code had to learn what a client of a live fabric is.
Nobody else could send real bytes through a NIC without getting the rest as well.

The review also found that a NIC learned that one of its messages had ended by reading its own output records again. Records are meant to be
output only. If anyone had filtered them at the source, messages that wait for an ACK would never have started.

## What the live fabric needed

Reading each branch showed five separate needs.

| Need | Before | Now |
|---|---|---|
| Send real bytes, and learn what became of them | `is_live`, `Parcel`, and two lists in the outbox. The live node searched the records for endings | `Node::post_send` takes a `WorkRequest`, and `Outbox::completions` reports on it. This works in any fabric |
| Do not make a client wait hundreds of round trips between retries | the NIC tested the message's id | `WorkRequest::max_retry_backoff`, which the live node sets to the RTO |
| Keep clients' data off the workload's queue pairs, and out of the record | a constant and a range of ids in the model | `WorkRequest::channel` and `id`, both chosen in `live/src/node/work_requests.rs` |
| Replace a dead NIC by one that remembers nothing | `is_live` | `Fabric::nics_can_restart`. Each data packet then says where its queue pair's unfinished messages begin, and a packet of the workload says when its message was posted |
| Do not keep a list that only out-of-band events read, since none arrives and the run has no end | `is_live` | `Node::expect_no_out_of_band_events`, which the live node calls |

A message that ends now goes into a completion queue, which the NIC polls after each packet and each timer. These are the two places at which it
read its records, and the order is the same, so no digest changes.

## Options

Only the chosen design was built. The others were rejected by reading the code, and have no measurements.

- **Keep the bytes outside the model.** The live node could attach a fragment to each frame as it leaves, and reassemble at the other end. But
  every switch process would have to carry those bytes past its model, through queues, drops and reordering. The live crate would also have to know
  how a message is cut into packets. A payload in the packet is simpler, and is what a real NIC does.
- **A trait of hooks that the live crate implements.** The model would have no branch, but `Node` could no longer be cloned and serialised as plain
  data, which checkpoints need. The hooks would also have had one user and the shape of that user.
- **The limit on back-off as a setting of the NIC.** This looks simplest, but it would change behaviour. A live fabric's workload must retry exactly as in a
  measuring run, and a test holds it to that. Only clients' messages get the limit, so it belongs to the request.
- **A second flag in `Fabric` for out-of-band events.** A live fabric's folder keeps its `Fabric` in a positional encoding, so one more field would
  have made existing folders unreadable. It is also a fact about whoever drives the node, and not about the fabric.

A payload now lives in its entry of the send queue. That removed a map from ids to payloads, and the code that released them.

## What it costs

Instructions were counted with Cachegrind, in release builds of the commit "model: a NIC takes work requests and has a completion queue, and knows
nothing of the live fabric" (260ab43) and of its parent. A small program drove the model alone: 16 hosts on one switch, each sending 32 MiB to the
next, for 524,288 transmissions. The counts include that program and its set-up.

| Millions of instructions | Before | After |
|---|--:|--:|
| `dcqcn`, messages of 1 MiB | 472.5 | 466.5 |
| `hpcc`, messages of 1 MiB | 520.2 | 515.7 |
| `dcqcn`, messages of 8 KiB | 665.4 | 662.9 |
| `hpcc`, messages of 8 KiB | 700.0 | 698.4 |

So the packet loop does 0.2% to 1.3% less work. Instructions say nothing of cache misses, and the machine was too busy to time the pinned benchmark.
Each unfinished message takes one pointer more, and each NIC that has sent a message keeps a small buffer for its completion queue.

`nics_can_restart` still makes every data packet allocate an extension, as `is_live` did, and it still has only one user.
