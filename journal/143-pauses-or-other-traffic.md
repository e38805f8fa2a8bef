# Pauses or other traffic, and reordering or collisions

[The review](166-causes-on-drawn-cases.md) left two gaps in [the rule for causes](142-causes-by-reruns.md).

## Pauses or other traffic

The rerun without other loads lacks both their data and their pauses, and the measured waits chose its name. An incast into a rank of a ring pauses that ring upstream,
so it was called `pauses`, although the ring is slower still without them.

| Option | What we found |
|---|---|
| Name `pauses` only from the rerun with unlimited buffers | It had failed twice before. An incast that is never paused fills the uplinks that it shares with its victim |
| Give the other loads a priority of their own | Not built. The scheduler would then give the victim half of a shared link, which cures `other_traffic` too |
| Take away only the loads that share no link with the victim | Not built. An incast's pauses reach the victim on links that both use, so that takes nothing away |
| Take the pauses away from a control whose links between switches are 16 times as fast | Chosen. The incast keeps its bottleneck and its pauses, and cannot fill the uplinks. It costs one or two more reruns |

The cause is `pauses` if the control leaves most of the gap, and the control with unlimited buffers closes most of it. The choice by waits is deleted.
A requirement that counts pauses or deadlocks needs no such rerun, as other loads can change it only by causing pauses.

We drew 80 cases of a ring of six ranks under three leaves, with an incast of three or four senders, under `pfc-only`, `dcqcn` or `timely`.

| The incast goes to | First cause | By waits | By reruns |
|---|---|--:|--:|
| A rank of the ring, 40 cases | `other_traffic` | 22 | 39 |
| Another host on a rank's leaf, 40 cases | `pauses` | 36 | 40 |

The one that remains names `pauses` and then `other_traffic`. It takes 680 µs under a limit of 327 µs, and 796 µs with unlimited buffers.
Its control takes 684 µs, and 493 µs without pauses, which closes 53% of the gap. So a rerun does show that cause.

The campaign of nine planted causes is as it was on seeds 0 to 359: 273 right, 6 confirmed and none wrong, with all 36 planted pauses and all 24 planted other loads named.

## Reordering or collisions

The review counted eleven cases under flowlets as missed collisions, where only `reordering` was named. Its oracle took collisions away with one wide link, which also ends the reordering.
So we drew our own cases, and measured collisions by themselves with selective repeat. They have 12 hosts, both kinds of flowlets, six schemes, and a ring, an all-to-all or a permutation.

We expected to find collisions unnamed, and with flowlets as the only trouble we found none. In 36 of 54 cases selective repeat still missed the limit, and all 36 name `path_collisions`.
In the other 18 it met the limit, so the collisions do not miss it by themselves, and only `reordering` is named. The review's own cases were not kept, so we could not judge those eleven again.

Beside a fault or a slow receiver, the opposite went wrong. Collisions that were named stayed out of the later reruns, and their removal includes selective repeat. Putting go-back-N back then changed nothing.
It is now put back into a rerun with the run's own routing, as a scheme that needs one path already was.

| 85 cases with flowlets and a second trouble | Before | Now |
|---|--:|--:|
| Reordering is most of the gap without the second trouble, and is not named | 17 | 3 |
| Collisions miss the limit by over 5% without the second trouble, and are not named | 4 | 4 |

Six of those seven name the scheme, so the routing was tested under another scheme. The seventh names only `reordering`. Its collisions miss the limit without its slow receiver, but selective repeat
meets the limit with that receiver, which ends the search. [The manual](../docs/causes.md#limits) states both limits.

## Two tests under `ideal`

Two tests failed under the `ideal` profile, which had not been run. Someone who had written neither looked at both, and found the causes right.

- The test of flowlets had a limit of 194 µs, which selective repeat alone meets under `ideal`, with 179 µs. Its limit there is now 168 µs, between that and the 159 µs of spraying.
- The test of collisions between jobs names the same causes, but its evidence for `pauses` now comes from another rerun. It expects that sentence under `ideal`.
