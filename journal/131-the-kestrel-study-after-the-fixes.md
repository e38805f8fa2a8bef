# The Kestrel study after the fixes

`scripts/kestrel-study` ran once, without an interruption, with a release build of commit 87f35c0b. It made 481 runs in 13.9 CPU-hours, which took 127 minutes on 32 busy cores.
Its wording was corrected meanwhile, so the page was written again from the same results with `--page-only`. Nothing was edited by hand.

**The recommendation stands:** `dcqcn` with the same three changes meets every requirement. It passes under 6 of the 12 other assumptions, where the page last said 7.

- With egress queues limited to 8 MB, every figure meets its requirement, but queues reach that limit. A real switch would drop packets there, so this no longer counts as a pass.
- An uplink that fails while it carries a read gives a read p99 of 67.5 ms, against a limit of 6.85 ms.

The model has changed since that build only where a switch releases another, where a cycle of pauses is found, and for `rccc` with a large `max_credit_bdps`. The watchdog releases a port after about 7 ms,
and the longest pause in the study's sweeps and searches is 5.9 ms.
