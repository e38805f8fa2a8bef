# A scheme was blamed although the other schemes in its verdict did little better

## How it showed

Two jobs shared uplinks under ECMP, and had to reach 30 GB/s. `swift` reached 17.4 GB/s and was given `congestion_control`. The three other schemes in the same verdict reached at most 24.9 GB/s,
and were all given `path_collisions`. With spraying, `swift` meets the requirement.

## Cause

Each run was diagnosed from its own records. A scheme that over-reacts to a collision leaves its path idle, so those records show little of the collision.

## Fix

The seed draws the same load and the same hash for every scheme, so the other runs show what a change of scheme achieves. If the scheme would be named, `verdict/other_schemes.rs` takes the best other run on that seed.
If that misses the requirement too and is at least as good, the existing rules for choosing a cause are applied to the measured parts of the gap. A trigger such as a collision is named if it leaves a third as much as the change of scheme
closes, and line rate or latency if it leaves as much. The cause must also have 3% in the scheme's own run, because the schemes may have other settings.

The rules were chosen on seeds 70,000 to 72,700 of the campaign. There, taking the other cause whenever no scheme passes excused a planted poor scheme in 9 to 15 comparisons of two, and allowing line rate the same quarter as a collision did so in one.
On the fresh seeds 130,000 to 133,600, 425 of 2,899 answers named the scheme. Each of those was also run under `pfc-only`, `credit`, `hpcc` and `dcqcn`, and judged beside them all and beside each alone.

| The scheme was | Answers | Changed beside all | Comparisons of two | Changed in those |
|---|---|---|---|---|
| planted as the cause | 390 | 0 | 1,351 | 0 |
| not planted, but another closes most of the gap | 32 | 1 | 125 | 11 |
| wrongly named | 3 | 3 | 12 | 12 |

Every answer that changed became the plant. Five other answers on those seeds are wrong and do not name the scheme. They remain, and so does [a scheme that is run alone](bug-scheme-is-blamed-for-a-collision-that-it-hides.md).

## Test

`a_scheme_that_hides_a_collision_is_not_blamed_if_no_other_scheme_does_much_better`, in the tests of the command line, failed without the fix.
`another_schemes_cause_is_taken_only_if_its_run_shows_that_a_change_of_scheme_is_no_cure`, in the tests of reports, has the cases that must not change.

## Cost

A scheme's cause can depend on the schemes that it is compared with. No run is added. Figures, ranks, digests and the searches are unchanged.
