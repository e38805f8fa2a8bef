# Bit errors, rails, and the corpus's worst errors

## Bit errors

The fluid engine refused eight scenarios of the corpus for them. Its losses in queues could not serve: those are placed at the end of a step's bytes, so under go-back-N any loss in a message's last step would cost a timeout, and not only that of its last packet.
So each corrupted packet is drawn at its own place among the bytes that arrive, and the bytes after it reveal it through the usual recovery. A route with errors has no rounds and no bundles, since one loss would discard too much.

ACKs and clear-to-sends are not corrupted, and a coarse unit has one last packet where its slices have many. Whether a run meets a timeout is luck in any case, so such a run has a gap.
Cables with a `loss` are still refused, because they lose small packets as often as large ones.

## Rails

A NIC that sprays made all the switches above it one group. A storage host of a rail-only fabric has a link to every rail, so all rails became one group, which was no Clos. Switches are now merged only if the GPUs' own links connect them.

The five scenarios of the first half that were refused are within 1% in iterations and 4% in bandwidths. Their read tails are −1% to +38% off.

## The worst errors of the first half

| Case | Cause | Mended |
|---|---|---|
| The read p99 of `hall-01` under `sprayed`, 99.8% too low | One packet was on the link when it failed. On a lossless priority that costs a timeout of 67 ms, and all 142 reads of the hottest client on that QP wait for it. A model without packets cannot know of that packet | No. It is a gap |
| The checkpoint of `hall-02` under `sprayed`, 28% too short | The writes agree within 3% up to the 90th percentile, and within 7% at the 99th. The last few take 84 ms in place of 60, probably because DCQCN has cut them deepest | No |
| The bus bandwidth of `finetune` in `hall-07`, 26% too low | Its ring is dilated. When a read holds one hop up, ranks far from it end up to 300 µs early, begin the next call early, and so lengthen it. The first two calls end within 50 µs of their ends with packets | No. A second meeting at the ring's end should cure it, but would delay rings that follow each other by two steps. It was not tried |
| The bus bandwidth of `finetune` in `hall-18` under HPCC, 28% too high | Probably [the random queue](1201-telemetry-in-large-runs.md) | Partly: 20% |

The bus bandwidth that [journal 1010](1010-a-corpus-of-exact-runs.md) has as 65% too high did not occur in the fluid runs of the first half's two jobs that we compared. The worst there is that of `hall-04` under DCQCN, 59% too low, where one collective of eight meets another job's heavy phase only in the fluid model.

## All-to-alls that tip over

A job of 64 ranks with all-to-alls back to back took 50 ms with packets under DCQCN and ECMP, and 83 ms in the fluid model. One more seed was as far off, and another within 2%. Under spraying packets took 81 ms, and the fluid model 94 ms before joining and 50 ms after.
Once a few QPs have been cut, ranks fall behind, their peers send to them at once, and more QPs are cut. In the first all-to-all, queues grow alike in both engines up to 2 MB. With packets they stop there, and in the fluid model they reach 5 MB.

We suspected turns, rounds and coarse units, and switched each off. None moved the error by more than 10 points, so the cause is still unknown. `hall-512`, whose experts compute between their all-to-alls, is within 2%.
