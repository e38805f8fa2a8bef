# Drops that a window inherits

In case 860550, a lossy queue comes within 14 kB of its threshold, and none of 16 packet runs drops anything. The sampled engine was sure of 36 drops.

- The fluid model dropped 35 packets at 175 µs. No window went there, because the list of losses came last of all.
- One was dropped in a later window. The fluid model's job was over a millisecond behind by then, so its checkpoint met other traffic than in any packet run. Any overflow in a window counted as sure.

## Tries

The first try called lossy drops sure only if the fluid model had some in the same window. That failed at once. Another change moved the job, and both engines then dropped 62 packets at 10.9 ms, from the same wrong phases.

Only a window from the start of the run inherits nothing. So now:

1. If a requirement limits drops, the fluid model's drops get the first window after the faults.
2. If later windows drop lossy packets, one more window runs from the start to the last of them that the default budget would pay for. It replaces the windows that it holds. This can exceed a small `--coverage`.
3. Otherwise, lossy drops are sure if two separate windows have some, or a window and a solo. One window's drops count in the figure, but its interval begins at 0.

An overflow of a lossless queue is sure in any window, since no phase may cause one.

The third rule is a judgement: two windows could both inherit bad luck. A large run can afford the second only for drops near its start.

The sampled figure of the case is now 0. Its mark is unsure, because [a lossy queue can fill](530-gaps.md) at times that had no packets.
