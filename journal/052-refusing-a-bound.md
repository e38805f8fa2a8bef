# Refusing a bound that cannot be kept: by the run, and not by a formula

## The problem

If more ports wait for one drain than it can serve a frame each within the bound, buffers fill, and no watchdog can then release them all without dropping.
The first version ran such scenarios to the end, broke its promise and exited with 0. We wanted two things at once: every accepted scenario keeps its bound,
and no scenario is refused that keeps its bound today.

## The options

We expected to refuse by a formula of fan-in and drain rate, when the scenario is loaded. But whether buffers fill also depends on the congestion control,
on how long the load lasts and on how much the buffers absorb. We applied each rule to the same 10,000 random scenarios, with up to 384 hosts,
slow receivers, up to four lossless priorities, and bounds from 200 µs to 100 ms.

| Rule | Refused | Of those, kept their bound when run | Accepted, and broke it |
|---|--:|--:|--:|
| Refuse unless the bound is safe whatever the scheme does | 5,204 | 5,025 | 0 |
| Refuse if one frame from every sender does not fit in the bound | 2,543 | 2,376 | 12 |
| **Run, and refuse at the first pause that exceeds the bound** | **179** | **0** | **0** |

No formula is both safe and fair, so the run decides. The first rule is kept for two jobs. It gives the bound that a refusal names, and that `describe` shows beforehand.
And it limits what may be refused: a pause that exceeds a safe bound is our defect, so that run goes on and `check` reports the broken promise. Without that limit,
any fault in the watchdog would be blamed on the user's scenario, and promise 3 could never fail.

```sh
BOUND_SEEDS=0..10000 cargo test -p fabric-bench --test cli every_accepted_scenario -- --nocapture
```

Every one of the 179 was run again with the bound that it named, and kept it. The first version overran the requested bound in every one of them. Six more scenarios
drew a bound under twelve round trips of a link, which was refused before too, and were run with a longer one.

An independent test with a generator of its own ran 7,864 scenarios. No finished run broke its bound. Of its 488 refusals, the first version overran in all 487 that were
compared, and the named bound held in all 486 reruns that ended in time.

## What it costs

- A refusal takes as long as the run needs to fill its buffers. That was under a second for small fabrics, and 24 s on one thread for 2,047 senders.
- `describe` can only say that a bound is at risk. It says so for half of the campaign's scenarios, and most of those are then accepted.
- The watchdog releases a port after 0.7 of the bound, to leave time for cutting off a peer that hangs late in a pause. So it needs up to 1.43 times what physics needs.
  In 12 of the 179 refusals one round of frames did fit in the bound, by up to 1.34 times.
- The named bound is generous: typically 2.9 times one round of frames, and at worst 65 times, where recurring freezes add to it.
