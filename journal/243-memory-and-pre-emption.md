# Taking runs by memory, and pre-empting sweeps

## Memory

A worker with four cores and 1.5 times the memory of one run started four, and 7 of 12 runs failed with only `signal: 9`.

| Option | Why it lost |
|---|---|
| Estimate each run from its scenario | The client would have to build every point of a sweep, and queues grow while a run goes on |
| The servers learn each sweep's size | It needs a field in every commit, and a new ledger forgets it |
| **The worker measures its runs every 50 ms** | Chosen. Its claim lists the sweeps that would not fit |

The first runs of a sweep are started blind, and the newest are given back if they do not fit. That costs at most their work since a checkpoint.
A worker may have less memory than it can find out, as in the reproduction, where a script plays the kernel. So a run that is killed beside others teaches it a limit.
The reproduction now finishes 12 of 12 runs. `sysinfo` is a new library, with one feature.

## Pre-emption

A run of 0.25 s waited about 60 s behind Kestrel runs. The plan was to stop a sweep's run and resume it from a checkpoint. These were weighed on paper.

| Option | The small run waits for | The sweep loses |
|---|---|---|
| End the victim at its next heartbeat | up to 2 s | up to 2 minutes, each time |
| Have it take a checkpoint first | that, and 1 to 5 s more | a copy of 54 to 438 MB to two servers, and a new set-up |
| Keep a core free | nothing | that core, always |
| **Suspend the victim's process** | 0.25 s | nothing |

A busy worker keeps a second claim open, which only interactive work answers. A suspended run keeps its memory. If that is needed, the rule above gives it back, and it goes on from its checkpoint.
The victim must be the same owner's, or that of an owner with more runs under way. So the audit's check that owners take turns holds unchanged.

The waits have not been measured. `bench/cluster.py waits` does that, and was stopped twice on a machine at a load of over 300.
