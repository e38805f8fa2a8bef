# Recording what set a pause off

**Problem.** A condensed run could call a late incast `already_paused`. Whether a paused link had fed the origin's queue when the pause began was inferred from the messages under way, and a transfer does not say when its QP was idle. [Doubting such pauses](840-doubting-the-origins-of-pauses.md) spoiled more than it mended.

**Options.** All but the last were only reasoned about.

| What the switch records at an XOFF | Objection |
|---|---|
| The egress port of the packet that crossed the threshold | That packet may be bound for a shallow queue while the PG's other packets fill a deep one |
| The ports that the PG has fed since it was last empty | It costs work for every packet, and a switch whose ports catch up lazily does not know when a PG was empty |
| The deepest queue that holds a packet of the PG | Two deep queues can change places before the pause is halfway through |
| Every queue that holds a packet of the PG | Chosen. It costs a search of the queues at each XOFF, and nothing for other packets |

The table `xoffs` has a row only when that set differs from the PG's last one, so a steady incast has few. Estimates and older folders have no rows, and keep the inference.

I guessed that the search would be cheap, and did not time it. Under heavy pauses it took most of a run's time, until [the new switch](1000-a-switch-whose-ports-catch-up.md) came to look at each queued packet only once.

**Result.** The known issue's scenario was run on 40 seeds with 1 to 3 QPs, with every row and condensed, which gave 800 incasts.

| Condensed, against every row | 8e71031c | Now |
|---|--:|--:|
| Wrong answers | 1 | 0 |
| `unknown` where the other has an answer | 1 | 1 |
| First pauses that differ | 1 | 0 |

The runs with every row changed too, in 24 first pauses and 5 answers. Three went from `already_paused` to `too_late`. A message that is under way need not have a packet in the switch, so the inference had erred there as well. The two builds also differed by fixes to NAKs, and the 5 were not traced one by one.

**A test changed its seed.** `an_incast_is_not_cleared_of_a_pause_by_qps_that_may_have_been_idle` needs an incast whose pause is in doubt when condensed. On its seed 50 the digest is the same, but that incast has no pause of its own in either form any more. Of the seeds 51 to 110, only 78 has such a late incast, and none has a wrong answer. The test's assertions are unchanged.
