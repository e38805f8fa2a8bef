# The Kestrel study after the fixes

`scripts/kestrel-study` ran once, without an interruption, with a release build of commit 87f35c0b. It made 481 runs in 13.9 CPU-hours, which took 127 minutes on 32 busy cores.
Its wording was corrected meanwhile, so the page was written again from the same results with `--page-only`. Nothing was edited by hand.

**The recommendation stands:** `dcqcn` with the same three changes meets every requirement. It passes under 6 of the 12 other assumptions, where the page last said 7.

- With egress queues limited to 8 MB, every figure meets its requirement, but queues reach that limit. A real switch would drop packets there, so this no longer counts as a pass.
- An uplink that fails while it carries a read gives a read p99 of 67.5 ms, against a limit of 6.85 ms.

## Made again at commit 9569014f

The model and the causes changed after that build, so the whole study was made again with its one command and a release build of 9569014f. It took 102 minutes on 16 threads of a busy machine.
**It wrote the same page, picture, advised scenario and summary, byte for byte.**

More fixes followed. Those that change digests concern runs that end as deadlocked or stalled, slow receivers with several links, and joined archives of traces. We did not make the study a third time.
With a release build of 4a2d25cd, `dcqcn` and `hpcc` on Kestrel and `dcqcn` on the advised scenario have the study's digests on all five seeds, and the same verdict files, byte for byte.
