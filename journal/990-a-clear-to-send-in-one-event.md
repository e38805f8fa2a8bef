# A clear-to-send inside a domain is one event

Inside a scale-up domain, each slice needs a clear-to-send of 64 bytes. That was a transfer like any other: three events, a timer at each end, a connection, and a
share of both links. So half of a domain's events were for messages that have an H100's link for 0.17 ns. The packet core is to be rewritten against this engine's digests,
so the model had to change first.

## The rule

A clear-to-send takes the domain's latency and no share of a link. The fluid engine's coarse units already did that, and both engines now run the same line.
A relay's notice of a write's ACK is such a message too.

It is still sent like data if either GPU is out of service, if an outage of the domain begins or ends while it is on its way, or if receivers learn of messages only at their ACKs.
Those cases need suspension, giving up or an ACK, which a transfer already has.

## How far it moves the results

Each row is 128 H100s on a rail-optimised fabric under DCQCN, with jobs placed at random. The figure is the end of the last collective. The spread is its standard deviation over the seeds.
The control is the earlier model with a scale-up rate that is 0.1% lower, which shows how far any small change moves a congested run.

| Load | Seeds | End, µs | Spread | Mean change, ± its standard error | Change of one seed: median, worst | The control: median, worst |
|---|--:|--:|--:|--:|--:|--:|
| 4 ring all-reduces of 64 MiB | 16 | 2,462 | 13% | +0.05% ± 0.64 | 2.1%, 5.1% | 2.1%, 6.1% |
| 4 tree all-reduces of 32 MiB | 48 | 918 | 13% | +0.54% ± 0.93 | 2.6%, 27% | 2.4%, 26% |
| 4 all-to-alls of 16 MiB | 16 | 1,185 | 12% | +0.10% ± 0.81 | 2.4%, 5.1% | 2.5%, 20% |
| 2 all-gathers of 128 MiB | 16 | 1,349 | 9% | −0.87% ± 0.64 | 1.8%, 5.6% | 1.2%, 5.5% |
| 4 broadcasts of 32 MiB | 16 | 1,050 | 8% | +0.36% ± 0.27 | 0.7%, 2.7% | 1.6%, 20% |
| 4 all-reduces of 64 KiB | 6 | 1,261 | 0.09% | under 0.001% | under 0.001% | 0.001%, 0.008% |
| 64 MiB in one domain, collapsed | 6 | 1,646 | 0 | −0.001% | 0.001% | 0.10% |
| The same, step by step | 6 | 658 | 0 | −0.030% | 0.030% | 0.10% |
| 1 KiB in one domain | 6 | 371 | 0 | −0.013% | 0.013% | 0 |

Without congestion, a collective ends at most 0.03% sooner. With congestion, no mean moves by more than 1.4 standard errors, and a single seed moves about as far as under the control.
The comparisons with hardware and with SimAI pass unchanged, and no pinned digest changes.

A prototype of this change saved 9% of the CPU time on the experts' rings of `hall-16k`, 6% on its trees and 2% on its all-to-alls, and cost 1% on its dense rings. That was not measured again.

## Options that lost

- **Falling back for the whole run once any fault is planned in the domain,** as the prototype did. A fault at 1.3 s would then change what happens at 1 ms, so a run and its twin without the fault would differ from the start.
- **Adding the time of 64 bytes.** That would keep a lone clear-to-send's 0.17 ns, but would change the fluid engine's digests for no gain that could be measured.
- **One event for a slice too.** It ignores the receiver's link and the ACK's delay, and the prototype's trees ended 3% early.
- **A setting for the earlier model.** A stored scenario is promised to repeat its run only with the same build, and the new core would have to keep both models.

## Wrong guesses

- The first six seeds of the trees ended 1.9% later on average, and one of them 9% later. The first control, which added 1 ns to the latency, moved none by more than 0.3%. That looked like a bias.
  But such a control shifts all of a domain's messages alike, and so hardly changes their order. The rate was the fair control.
- The event was thought to work wherever a transfer does. But a process refused it from another, because only coarse units had used it, and `--processes` lost the run. The test of placements showed that.
