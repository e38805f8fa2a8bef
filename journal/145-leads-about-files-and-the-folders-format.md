# Leads about files, and the run folder's format

## The leads

These are from [the testers' list](133-the-testers-leads.md). The tests are in `crates/cli/tests/cli`.

| Lead | Outcome |
|---|---|
| `verdict.json` covers an older run that the terminal leaves out | Fixed. The second choice of runs began from the ended ones alone. There is now [one choice](144-a-verdict-names-its-runs.md), and a command prints what it stored: `a_command_prints_the_verdict_that_it_stores_if_its_later_runs_were_interrupted` |
| An earlier build's run with an emptied `scenario.toml` passes | Fixed. It gets no verdict: `a_run_without_hashes_that_has_lost_its_scenario_gets_no_verdict`. A file that was cut off just before `[requirements]` still cannot be told from a whole one without hashes |
| `advise` and `tune` are given another job's run folder | Neither wrong nor a loss. Both were tried. A finished folder and a stored result of another job were made again, with the same `sweep.csv`. An interrupted one was refused with exit code 2 |
| A killed `tune` leaves tables, and a killed sweep a staging folder | Neither. The result is stored before its tables are removed, and every search for runs skips staging folders. They only take room |
| `check` exits with 2 for a changed scenario and an unreadable table | Fixed, although both codes are failures: `a_changed_file_breaks_a_promise_although_another_cannot_be_read` |
| `check`, and `report` further up, pass over a dangling link | Fixed. `check` counts one beside a scheme's folder as unreadable, and `report` names one at any depth: `no_verdict_passes_in_silence_over_a_link_to_runs_on_an_absent_disk` |
| `--detach` calls a link to the standard input empty | Fixed, because an empty input could be taken for a real one. The file's identity decides, and not its name: `a_sweep_whose_input_is_a_pipe_is_not_detached_and_says_why` |
| A copy without its receipts gets earlier requirements | Fixed for new runs, whose summaries have the order: `a_copy_without_hidden_files_or_times_keeps_the_latest_requirements`. Saved runs of 578639dc still need their receipts |
| A note of varied values that holds zeros stays | Fixed: `a_repeated_sweep_writes_the_varied_values_that_a_power_loss_has_taken` |
| `save` does not name a file that begins with `.fabric-bench-` | Fixed. Only the receipts are passed over. The test is that of `save`'s hidden files, in `cluster/results.rs` |
| `serve` ignores errors in listing | Fixed. The lists name the folder: `serve_names_a_folder_that_it_cannot_list` |

## One figure, one name

A report called two figures the victims' share: that of the worst victim, and that of all victims' flows together. They were 21.5% and 75.5% in the bug's script. The second is now "victims' share, all flows together".
It stays, because `docs/trimming.md` compares schemes on it.

## The format's number

`summary.json` now has `format: 1`, and a higher number is refused. The number lies beside `files` and not in `Summary`. So a summary that a cluster writes again keeps the folder's own number, and an earlier one gains none, which would change its key.

The stand-ins for missing tables and columns are in `records/format/`. Three older readers stay where they are used: the names of nodes, the ECN thresholds of one speed, and the peaks for each port in `measure` and `explain`.

`crates/cli/tests/cli/stored` has a comparison from each of 9a084fb, 95afe40e and 578639dc, 42 kB in all. Each is checked, judged and exported as it was, and its scenario repeats its digest.
