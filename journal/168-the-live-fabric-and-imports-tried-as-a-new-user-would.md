# The live fabric and the imports, tried as a new user would

This is a review of entries [155](155-imports-that-misread-in-silence.md), [156](156-the-live-fabrics-token-and-its-limit.md) and [157](157-upgrading-a-live-folder.md), by a model that wrote none of them.

## The fault test that was replaced

The old test asked that a NIC should not serve if every copy is old and the only leaf that knows is down. It was expected to panic. Neither it nor its replacement told the NIC that a leaf was down, so both showed only an ordinary start,
and no design could have passed the old one. The replacement now tells it. It asserts less than the old one asked for, and `a_nic_warns_if_it_serves_without_proof_…` covers the warning.

No design both refuses in that case and serves with a dead plane. Any one leaf may confirm a change, and any one leaf is enough to start, so the two need not be the same leaf.

| Option, none of them built | Why it does not keep both |
|---|---|
| Confirm only when every leaf that is up has stored the position | The other leaf was down at the time, so this changes nothing |
| A leaf stores that the other is down, and a NIC trusts such a leaf alone | The planes may die in turn. The plane that returns must then either stall, or confirm without clearing that mark |
| Wait for the leaf in the node's code, until it starts or is said to be gone | The two fault tests of the dead plane would pass, but only because they cannot see that code. What they assert would be false of the fabric |

The choice is thus between two promises. Waiting would turn this case into a refusal, but could not bring the change back, since three disks have been rolled back. It would stop a NIC after every start without proof while a leaf is down.
We left the choice as it was. [The live fabric's page](../docs/live.md#the-limit-every-copy-is-rolled-back) states the limit truly, and the other pages link to it.

## A token for several machines on loopback

Such a fabric needed no token at 578639dc, and was now refused. So was its folder, until a token was given. Machines on loopback are one computer, so `up` now takes a token from a private file in the user's home, which it draws once under a lock.
Each folder still keeps its own copy, so a copy of `DIR` is whole. The cost is one file outside `DIR`, and one token for all of a user's fabrics of this kind. A token derived from the options or addresses would differ after an upgrade, or on a replaced machine.

## What was tried

| Try | Outcome |
|---|---|
| The first commands of the live fabric's page, and `examples/client.py` | They work. A client with only an address gets exit code 2. Only `plan` and `fabric.json` have the token, and both have mode 600 |
| 46 upgrades of folders that 578639dc and 95afe40e wrote afresh: a star, a Clos, two planes and a load. Each had 7 read, 23 unread and 16 pending messages, and had been shut down, killed or left running | Every key was sent again. Each message arrived once, in order and intact, and no NIC warned |
| Of those, 29 with `down` killed at one of its fsyncs, and 9 with nodes killed at one of their first | The same |
| An upgrade in the middle of a collective and a background load, from both versions | All 147 messages were delivered once, with the bytes that 578639dc gives |
| The audit's `live`, `impatient`, `limits`, `layouts` and `twin`, at seed 168 | 27 checks were kept, 5 were untried, and none broke |
| An outside check of the live promises, with 81 faults in 435 s | All 27 were kept |
| The live tests under `ideal` | All 144 passed |
| About 40 files near the cases of the six imports | Three were misread, as below |

## What was fixed

| Fault | Test |
|---|---|
| The new build's `down` drew a token for an earlier fabric, so `up` then refused the user's own. Now only `up` gives one | `an_earlier_versions_fabric_takes_the_token_…` |
| A live folder whose load was a file of ns3-rdma's did not open, since only a run's folder counted as stored | `a_fabric_keeps_a_flow_file_that_a_new_scenario_may_not_have` |
| A switch at the ports `Ma1`, `Management0` or `Management1/1` joined the fabric in silence | `a_management_port_may_have_any_number_and_a_short_name` |
| A fabric's only switch was left out if it served another's `eth0`, and two power strips became the hosts | `a_fabrics_only_switch_stays_…` |
| A group with PFC and a lossy profile was lossless under the dynamic buffer model. SONiC's `buffermgr.cpp` replaces that profile only under the traditional one | `only_the_traditional_buffer_model_gives_headroom_…` |

## What was left

- A management network with more switches than the ports that it serves stays in the fabric, with a note that says how to leave it out. A fabric that manages other switches in band looks the same.
- A switch that has only hosts' `eth0` ports is taken for a second network, and the notes list it as a switch.
- A `FABRIC_BENCH_TOKEN` that is not the fabric's overrides the folder's, so `send --dir` is refused. `examples/client.py` reads `FABRIC_TOKEN`, and takes a mistyped folder for a host's name.
