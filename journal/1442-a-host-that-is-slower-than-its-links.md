# 1442: A host that is slower than its links

## The problem

One GPU with four NICs of 400 Gb/s got 195 GB/s, where users measure about 50. A slow receiver could not begin at a given time, and no single sender could be slow.
All three are one thing: a rate between a host and its NIC, in one direction, that may change with time. `fabric/host_rates.rs` is that rate, and the lowest limit holds.

## Receiving

The receive buffer of a slow receiver already served all of a host's ports at one rate. It now asks the schedule when a packet is done. A packet that is under way changes its rate with the host, so a fault of 1 Mb/s that lasts 200 ns costs 200 ns and not 33 ms.

## Sending

Only the last of these was built. The others were ruled out on paper.

| Option | Objection |
|---|---|
| Give each port a fixed share, as `nic.efficiency` does | One QP on one of four ports would get 12 GB/s, although it can have all of PCIe |
| Stretch each frame until the host has supplied it | An XOFF then waits behind a slow frame, so headroom and every deadline of the watchdog would depend on the host's rate. That is why a slow link has a sixteenth of its rate at least |
| Queue QPs for the host before their ports | Priorities and pauses would need a second scheduler |
| **Keep QPs in their ports' queues, and skip them until the host is ready** | Such a NIC cannot use the loop of [1120](1120-a-nic-in-one-loop.md) |

Frames cross their links at the full rate, and ACKs and PFC frames never wait for the host. The NIC fetches one packet ahead, so a packet that has waited a little for its port costs the host no time.
With `servers.pcie_rate = "400Gbps"`, four NICs carry 49 GB/s, from one sender or into one receiver, and so does one port alone.

## No default

`pcie_rate` is unset by default. Which PCIe links lie between a GPU and its NICs depends on the server, and a default would change the results of stored scenarios.
A scenario that gives each GPU several NICs, which together exceed its kind's PCIe, gets a warning that names the key.

## What failed

The engine gives links from hosts a longer lookahead until the first time at which a host can send a PFC frame. It knew of slow receivers and of faults, but not of PCIe, so an XOFF came too late for its window.
A directed test showed that at once. The campaign showed it in only 2 of 1,440 seeds, because nearly all have an early fault at some host. Both seeds are kept, and all 1,440 now pass.

## What it costs

Runs without these limits keep their digests. Four example scenarios execute 0.1 to 0.5% more instructions, and `incast.toml`, which has only 34,000 transmissions, 1.4% more.
With a PCIe limit below its links, `rails.toml` takes about twice the CPU time (3.9 s against 1.8 s, one run each).

The fluid model refuses the two faults, and a PCIe limit that is below a GPU's links.
