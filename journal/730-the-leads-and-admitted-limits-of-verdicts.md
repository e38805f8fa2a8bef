# The leads and admitted limits of verdicts

"Before" means that an earlier fix has its own file in `bugs/`. Those were read and not tried again.

## Leads

| Lead | Outcome |
|---|---|
| A sweep or a search with `--until` | Fixed for [sweeps](bugs/sweep-says-that-stopped-runs-fail-a-limit.md) and [searches](bugs/buffer-says-no-size-will-do-after-until.md) |
| A cluster's page with `--seeds auto` | [Fixed](bugs/cluster-judges-automatic-seeds-as-fixed.md) |
| An unreadable or cut scenario | [Fixed](bugs/unreadable-requirements-count-as-none.md) |
| A stray or stale `verdict.json` | Fixed for [designs](bugs/stopped-designs-get-the-verdict-of-one.md) and [fetches](bugs/fetch-leaves-a-stale-verdict-and-no-plan.md) |
| Commands replace each other's table and page | Fixed for designs. The others can be made again from the runs, and `serve` gave the later command's answer in both orders |
| The requirements and the folder of reruns | [Fixed](bugs/reruns-of-a-sampled-run-have-other-windows.md). Windows are small, and were left in `/tmp` |
| Two rates with one name | [Fixed](bugs/two-rates-of-failure-share-a-name.md) |
| Pages of runs without an engine | [Fixed](bugs/pages-of-runs-show-estimates-as-exact.md). Plots still name none |
| `reruns.json` and sampled runs of other code; a user's `checkpoints`; a gate that ignores broken promises; a rival that deadlocks once; automatic seeds with many kinds of failure; a variant's engine; a buffer that every tier replaces; a second user in `runs list` | Before, or so in today's code |
| `--require` exits with 1 for `unconfirmed` | It passes nothing wrongly, and docs/ci.md now says so |
| `.staging-*` after a kill | It takes room, but changes no answer. Not fixed |
| Files that only `--vary` names | The question is made after the listed values have been loaded. Read, and not tried |
| `nics` above `gpus`, and `medium` beside a `delay` | The bill follows the rules in docs/designs.md. Not changed |
| Experts that do not divide the decoders | Real deployments replicate experts. Not changed here |
| Uneven virtual stages | [Fixed apart](bugs/virtual-stages-load-the-pipeline-unevenly.md) |
| The advice on `[storage]`, repeated rows of `placement.csv`, a tier's preset under `ideal`, `advised.toml` without prices, the export's words on `nic.rto`, stray spaces, `backoff_cell`, and the smaller gaps of pages | These are wording or omissions, and change no figure. Not tried |
| `longest_pause` when sampled; "Engine of this table"; the last packet of a QP; automatic seeds with designs; the victims of `explain`; full disks during searches | Not tried |

## Admitted limits

| Id | Outcome |
|---|---|
| K24 | A value that every tier replaces was refused before, and `buffer` names the tiers that it leaves out |
| K25 | Not tried |
| K26 | [Partly fixed](bugs/survive-link-misses-timeouts-that-recur.md), and the rest has a script. We guessed that early cuts cost only the reconvergence, and that script refutes it. Kestrel's cut, new seeds and the puzzles were not tried |
| K27 | [An untested cycle is now unsure](bugs/untested-cycle-passes-the-gate.md). Hidden deadlocks were [fixed before](560-a-copy-of-the-whole-run.md). A live fabric is unchanged |
| K28 | [Before](bugs/some-gap-among-many-equal-schemes-is-sure.md) |
| K30 | The cut scenario and the partial fetch are fixed, and the copy was before. Fetched copies of 578639dc's runs were not tried |

## Loosened tests

| Test | Review |
|---|---|
| L9, equal schemes | It has the draws and the limit of the original |
| `more_rivals_need_more_evidence` | It now checks the call too. The original had distant rivals make a call unsure, which the ranking by pairs rules out. `among_equal_schemes_one_is_surely_first_…` bounds the error that it guarded against |
| `the_call_is_the_least_sure_…` | It again compares every gap exactly. If the call is unsure, the other rivals are replaced by copies of the leader |
| `a_sweep_and_the_searches_do_not_hold_…` | The earlier assertions are back, under a limit that excuses the dead job |
| L13 | As strict. One fresh seed is now refused, and the test demands the same price |
| L14 | It still demands both outcomes, which differ only by the watchdog's bound. Its earlier thresholds were not run |
| L15 | As strict. The default profile keeps its values, and `ideal` must name the same causes |
| L16 | As strict under the default profile. No test prices failures under the textbook schedule in that scenario |
