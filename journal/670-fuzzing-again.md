# Fuzzing again: the new readers held, and three forged run folders did not

## The problem

Nothing had been fuzzed since before commit 578639dc. `calibrate` and plug-ins had no target. `settings` reached the fluid and
sampled engines only through one key among hundreds, and its sample has a pause storm, which the fluid model refuses.

## New targets

- `calibration-logs` only reads. A whole calibration takes about a second, and cannot be stopped, so `calibration` writes its own logs with small sizes and extreme times, MTUs, QPs and counters.
- `plugin` changes the bytes of the two examples. They are compiled when the target starts, so no module is kept in the repository.
  `plugin-declaration` writes extreme numbers over the data of one, since a changed byte seldom gives an infinity or an address at the end of memory.
- `settings-fluid` and `settings-sampled` start from a scenario that their engines accept. With the sample's own load, one window covered the whole run. With a thin load of 20 ms, six windows cover 47% of it.
- Eight kinds of value, among them `Coverage`, `AckEvery` and `SharedHeadroom`, had no extreme values, and now have some. A run that its engine refuses is not a finding.

## Runs

The machine had 32 cores and a load of 40 to 330, so a minute was much less than a core's minute. These runs are far shorter than those of [journal 41](041-fuzzing-files.md).

| Target | Minutes before | Inputs before | Minutes now | Inputs now |
|---|--:|--:|--:|--:|
| `scenario` | 10 | 940,115 | 3 | 147,562 |
| `sweep` | 10 | 2,759,410 | 3 | 337,332 |
| `csv-flows` | 10 | 302,408 | 3 | 67,376 |
| `htsim` | 10 | 1,098,522 | 3 | 109,293 |
| `goal` | 10 | 680,809 | 3 | 73,899 |
| `faults` | 10 | 340,384 | 3 | 44,001 |
| `configuration` | 2 | 1,620 | 3 | 3,032 |
| `summary` | 10 | 994,038 | 4 | 51,728 |
| `settings` | 10 | 15,199 | 4 | 1,020 |
| `cells` | 10 | 6,329 | 7 | 1,473 |
| `settings-fluid` | | | 11 | 4,560 |
| `settings-sampled` | | | 11 | 1,230 |
| `calibration-logs` | | | 4 | 258,862 |
| `calibration` | | | 3 | 279 |
| `plugin` | | | 4 | 217,302 |
| `plugin-declaration` | | | 3 | 5,820 |

## What failed

Guidance by coverage was of no use, in so short a time, to the targets that take a whole run for each input. In about a minute with `-fork=1`, libFuzzer tried
137 inputs of `settings-fluid`, 74 of `settings-sampled`, 58 of `calibration`, 251 of `plugin-declaration` and 116 of `cells`, starting from seeds of a few bytes. It found nothing.

So those five and `settings` were given files of random bytes, through the same program and under the same limits: 37 bytes for settings, 12 for `calibration`, 6 for `plugin-declaration` and 60 for `cells`.
The table counts only these. The 54th input of `cells` panicked.

`calibration` raised one false alarm. It looked for "NaN" in the output, and found it in the name of its temporary file. It now checks the figures themselves.

## Findings

All three are panics on forged run folders, from `cells`.

- [A fault on a node that the scenario lacks](bugs/fault-outside-the-scenario-panics.md)
- [A message from a host that does not exist](bugs/message-from-no-host-panics.md)
- [A deadlock on a link that the tables lack](bugs/deadlock-on-an-unknown-link-panics.md)

The fuzzer was not built again after the fixes. The other importers, and the targets of [journal 42](042-fuzzing-the-wires.md), were not run.
