# What is left to check

These have no script in `known-issues/` yet. The pages from 700 on also say which leads and admitted limits were not tried.

## After the fixes since 265ee6e6

### Tests that changed

A second reader found those of estimates less strict, where their behaviour is gone. The flowlet test of `full_coverage.rs` and two of `gaps.rs` now pass through a gap that takes every bound away.

- `packets_contradict_no_sure_mark_under_drawn_settings_and_faults` demanded that a third of the marks are decided. That is now an expected failure, with a floor of a tenth ([journal 1733](1733-what-sure-marks-cost.md)).
- Tests of estimates whose behaviour is gone were rewritten: `unequal_paths.rs`, and one each in `exact.rs` and `engines.rs`. Two in `gaps.rs` and two in `full_coverage.rs` have other inputs.
- `a_sampled_run_is_repeated_with_the_windows_that_all_its_requirements_chose` probably passes only because its run now becomes a packet run.
- Seven tests that need a sure estimate no longer run under the profile `ideal`, which validation has not had. The test of windows on other workers sets `max_exact_work` to 0 for that reason.
- `begin_busy_run` lists the workers and the checkpoints before it starts its run. At a load of 350, one run had ended before the test began to wait for a further checkpoint.
- Two tests of `compare` name `--scheme`. Two new tests of memory had their limits raised, the export's from 80 to 120 MB.
- `a_replacement_delivers_nothing_again…` reads only the record that withholds the duplicates.

### Not measured

- Estimates on `hall-16k`, on the hall with faults, and in the campaign of 2,000 halls. The widths of full coverage are those of the earlier model. The Kestrel study was not made again, and its two rows with credits may have moved.
- What the checks of physics, the limit on memory and the new worker cost in time.
- A real memory cgroup, a kill by the kernel for memory, 1,000 workers, and a live fabric of 2,048 hosts.

### Read or seen, without a script

- Under HPCC the background's `slowdown_p99` is estimated about four times too high in halls 3, 8 and 19, and five small scenarios miss their intervals by 4% to 15%.
- The tuner uses a Hopper's limits wherever there is no scale-up domain. NVIDIA's switches without a preset are exported in Broadcom's form.
- An incast that starts in batches of eight or more is reported as several. A `bit_errors` fault that never begins changes a run with selective repeat, which may skew the control of `[failures]`. NSCC's stamps may wrap with hops of 900 ms.
- Under `drop` or `forward`, a brief storm on a ring that is just locking gives no report of a deadlock. `best_possible` leaves out PCIe and `nic.efficiency` on a host's way out.
- The cuts of `advise --survive link` are a sample. Brute force was run only on two tiers, and went up to 10% beyond a confirmed figure.
- `calibrate` fits a low efficiency to a test with `NCCL_IB_HCA=^…` or `NCCL_MAX_NCHANNELS=2`, and takes a command that is commented out for the test's own. One head node with a port `nic0` makes plain hosts of servers whose ports count from 1.
- Under TIMELY at full coverage, one `write_p99` was 1.2 to 8.9 ms where packets give 0.44 ms. `training.iteration_p99` is a metric, but is refused as a requirement. A pipelined broadcast gives its last iteration the whole pipeline's latency.
- Memory grows with finished runs: 900 tiny seeds under a limit of 130 MB are admitted, and then stopped. One oversized run sets the expected memory of its whole sweep. `oom_kill` counts the whole machine.
- Many crashes or freezes of a host that computes can still use up the test of cycles. If `--place` puts a rack, its spines and all their neighbours on one machine, a replacement can deliver the load again.
- A sweep of runs without checkpoints that each last over 10 s can keep a large run off a worker while it lasts. A run can wait 60 s beside an idle worker if its lender is in a long window.
- A report holds about 550 bytes for each QP and 500 for each read. Many `[[reads]]` or `[switch.named]` tables are slow ([journal 1891](1891-one-limit-on-memory.md)).
- Python's `open` of a fetched sweep or of a folder of `compare` gives only some runs. A plug-in may get an extra `on_rtt`, and `conformance` calls `on_trim` with `is_trimmed` false. `runs list --limit 0` lists one run.
- A cluster of c35146c9 without results needs `init --force`. `cluster setup` on a full disk cannot be repeated. `make_room` measures only the store's disk. `change-token` exits with 0 while a paused server has the earlier token.
- During an upgrade, `status` may say for ever that a server is still copying, if a file is lost or its disk is full. In the queue's simulation, seed 584 is 13.9 core-seconds from equal shares where 12 are allowed, and later seeds were not run.
- `calibrate` fits half the rate for `-x NCCL_IB_HCA=$h` in a loop, and for a log with `NCCL INFO NCCL_IB_HCA set to mlx5_0`.
- Adding one server and removing another during a backup may leave a file in no archive. `cluster status --dir` of a local cluster leaves out servers that were added and started by hand.
- In a star, `live gone` of the first relay may switch off the rule that stops a load which is cut off.
- In a live fabric, a slow receiver's answer to a query gets no `Storing`, an incomplete answer removes the marker of `live gone`, and `has_other_machine` stays true after one joint record.

## After the fixes since c35146c9

### New tests that a review found too loose

- `a_job_fails_as_in_a_measuring_run` compares only `failed_ns`. It should compare rows by id, without the two times that an emptied disk loses. Ten rows had other ids at the same positions, which may be only their order.
- `the_rest_of_a_message…` went from 10% to 15%, and `a_part_of_a_collective…` no longer compares with packets.
- The two tests of an empty first server have had no second reader.
- `a_sampled_run_is_not_failed_for_memory_that_it_has_freed` failed every time under the profile `ideal`, which sends other traffic. It now names the profile that its limit was measured under. The peak under `ideal` was not measured.

### Estimates that are unsure, but not right

Over 20 figures are still wrong, and their marks are unsure. [Journal 600](600-making-estimates-right.md) and journals 720 and 721 list them. A tree beside a checkpoint, and collectives with slow receivers, are worse than at c35146c9.
Runs of over 100 GB keep shortcuts that smaller runs have lost, and the campaigns seldom try them. With `until`, a sampled run's status is the fluid model's.

### From reasoning only

- Two ledgers at once can each commit a run (K37). After a restore, each history denies the other's results until a hand-over ends.
- After a rollback with memory, a deletion cannot be checked against a server that `--trust-this-disk` left out.
- A save that is retried on two servers and races two others may lose reruns. A departing server that has a queued sweep's records but not its files can fail its runs.
- Fetching a sweep with automatic seeds may relabel runs of fixed seeds. A failed comparison of designs with other names may remove the folder's verdict.
- One outage of all workers can count up to three losses against a run with backup attempts. Stalls of etcd with under 10 s between them prevent progress.
- An upgrade of a live fabric can strand a journal's copy on a third machine. A client that is given only an address sends the token.
- `-e "NCCL_ALGO=ring; allreduce:tree"` is cut at its space.

### Seen, without a script

- Sixteen split runs that were too large took 349 s to fail, where they had taken 107 s.
- Once each: with a server down, one unknown id made `runs fetch` fetch nothing, and a sweep that was repeated just after its bundle was damaged did not make it again.
- Deleting a sweep that an upgrade carried over leaves its earlier results. Four servers lack a quorum halfway through a rolling upgrade.
- The packet campaign's seed 12803069 reports deadlocks that a run without a watchdog lacks.
- `calibrate` judges whether a log determines a setting at the scenario's own value. From latencies of 0, it calls them undetermined by a test of 64 KiB, which it fits from 1 µs.
- The model's broadcast inside a server is three times too slow at 8 to 16 MiB, against SuperBench's log of A100s.
- At a load of about 340, work once resumed [18.7 s after](1600-the-last-check-from-outside.md) the leader of a team's etcd was cut off, where 15 s are promised. It was not traced, and has no script.
- Ten targets for files, and all those for sockets, have not been fuzzed since before 578639dc.

### Where the outside checks are out of date

- The part `team` calls P6.16 and P6.28 broken if it cancels a sweep that has ended, which now changes nothing.
- The packet campaign's exposed communication counts sends that nobody waits for. [Journal 770](770-leads-on-gates-and-bills.md) has the comparison.
- The script for `refused-deletion-of-a-large-sweep-deletes-500-results` tries two seeds, which do not set its case up with this build. With more, it passes.

## After the work on speed

- With long steps, the interval of `last_delivery` missed packets by 1.7 times for a small broadcast beside a bulk write, and by 20% for flows of 64 B beside bulk flows. Background messages of 4,200 B beside an all-to-all missed by up to 2.9 times.
- A sampled `last_delivery` of short reads beside an all-to-all once had a finite upper end of 4e21 ns.
- A fluid run's digest can stay the same while the times in its `transfers` table differ.
- Two groups that take turns with large messages less than 10 µs apart count as one incast.
- Nobody else has tried the second fixes to live records, incasts, calibration and surplus copies, the allowance for slowdowns, the fix for finished writes, or the last changes to spans and windows on a cluster.
