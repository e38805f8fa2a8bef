# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses. Single bugs have [their own folder](bugs/README.md).

## Twenty decisions that explain today's design

1. [Time: each node lives through a whole window in turn](001-time-model.md)
2. [The scheme trait: lazy ticks, an enum, and a rate with a window](005-scheme-trait.md)
3. [A watchdog that drops nothing](010-watchdog.md)
4. [Checking the model's invariants at every barrier](058-invariants-at-every-barrier.md)
5. [The defaults become those of hardware, and `ideal` keeps the old results](069-hardware-defaults.md)
6. [Rails, planes and storage networks, and hosts that really use all their ports](085-rails-planes-and-storage.md)
7. [Collectives as NCCL runs them: a limited buffer, clear-to-send in packets, and slices](089-collectives-as-nccl-runs-them.md)
8. [A job is a program for each rank, and an operation is known by its message ids](091-programs-for-ranks.md)
9. [A copy of the run decides what is a deadlock](146-a-copy-decides-what-is-a-deadlock.md)
10. [Runs without a row for each slice](200-condensed-runs.md)
11. [Threads that steal](322-threads-that-steal.md)
12. [Checkpoints: snapshots and a log, and how often](019-checkpoints.md)
13. [Fluid queues](210-fluid-queues.md)
14. [From windows of packets to figures with intervals](221-combining-windows.md)
15. [Gaps: what an estimate does not show](530-gaps.md)
16. [One key for the ranking](140-one-key-for-the-ranking.md)
17. [Causes by reruns](142-causes-by-reruns.md)
18. [One search, which follows causes and simplifies before it confirms](097-one-search-driver.md)
19. [One truth: the stores' records](160-one-truth.md)
20. [Replicating a NIC's journal](053-replicating-the-journal.md)

## The model: switches, NICs, schemes and loads

- 3 [The queue limit: headroom that only the full queue can free](003-queue-limit.md)
- 5 [The scheme trait: lazy ticks, an enum, and a rate with a window](005-scheme-trait.md)
- 6 [Credit on a lossless fabric, and the defaults that papers leave open](006-credit-and-delay.md)
- 7 [Choosing paths, and telling loss from reordering](007-paths.md)
- 8 [Collectives](008-collectives.md)
- 10 [A watchdog that drops nothing](010-watchdog.md)
- 11 [Routes under faults: switches learn from each other](011-routes-under-faults.md)
- 14 [The victim scenario: harm that is not hash luck](014-victim-scenario.md)
- 51 [Keeping the pause bound: link credits](051-link-credits.md)
- 52 [Refusing a bound that cannot be kept: by the run, and not by a formula](052-refusing-a-bound.md)
- 59 [Settings mean what they say: ECN thresholds, and the order of links](059-settings-mean-what-they-say.md)
- 61 [PowerTCP: the first ACK, and a record that its authors never initialise](061-powertcp-first-ack.md)
- 62 [`credit` is our own, and the study that recommended it is withdrawn](062-credit-is-our-own.md)
- 67 [The latency of switches and NICs is carried on the link, and counts in the lookahead](067-latency-on-the-link.md)
- 68 [Cables in metres, and cables that differ within a tier](068-cables-in-metres.md)
- 69 [The defaults become those of hardware, and `ideal` keeps the old results](069-hardware-defaults.md)
- 71 [ACK coalescing: each scheme has its own interval, and the sender asks before it would wait](071-ack-coalescing.md)
- 72 [One CNP interval for each QP, or one for the port: the read takes as long, but the pauses differ](072-cnp-interval-scope.md)
- 73 [Slices, and headroom that can run out](073-slices-and-shared-headroom.md)
- 74 [Presets that are whole chips, and SONiC's tests on our switch](074-presets-and-sonics-tests.md)
- 75 [Adaptive routing: one mechanism for flowlets and for packets](075-adaptive-routing.md)
- 77 [Packet trimming, and comparing a fabric that has PFC with one that has none](077-trimming.md)
- 78 [An entropy value for each packet, and when REPS stops exploring](078-entropy-values.md)
- 79 [RCCC beside `credit`: a balance in place of an offset](079-rccc-beside-credit.md)
- 83 [Time that was wrongly put down to the scheme](083-time-that-was-wrongly-put-down-to-the-scheme.md)
- 84 [Messages that were starved by trimmed packets](084-starved-by-headers.md)
- 85 [Rails, planes and storage networks, and hosts that really use all their ports](085-rails-planes-and-storage.md)
- 86 [Names for nodes](086-names-of-nodes.md)
- 87 [Transfers inside a scale-up domain: shared bandwidth, and no packets](087-transfers-inside-a-scale-up-domain.md)
- 89 [Collectives as NCCL runs them: a limited buffer, clear-to-send in packets, and slices](089-collectives-as-nccl-runs-them.md)
- 90 [The tuner and the latency of a step, and what hardware can confirm of them](090-the-tuner-and-step-latencies.md)
- 91 [A job is a program for each rank, and an operation is known by its message ids](091-programs-for-ranks.md)
- 92 [Llama 3 70B at full size](092-llama-at-full-size.md)
- 95 [A Kestrel that someone would build](095-a-kestrel-that-someone-would-build.md)
- 111 [Senders that time out together](111-senders-that-time-out-together.md)
- 115 [The leads of the model](115-the-leads-of-the-model.md)
- 141 [Results that a real switch gives](141-results-that-a-real-switch-gives.md)
- 146 [A copy of the run decides what is a deadlock](146-a-copy-decides-what-is-a-deadlock.md)
- 147 [The testers' leads about deadlocks and ideal times](147-leads-about-deadlocks-and-ideal-times.md)
- 148 [NCCL's channels and Megatron-LM's buckets](148-nccls-channels-and-megatrons-buckets.md)
- 149 [A job's timers](149-a-jobs-timers.md)
- 150 [NCCL's lists, and which scheme a NIC runs](150-nccls-lists-and-a-nics-scheme.md)
- 151 [A QP's own round trip](151-a-qps-own-round-trip.md)
- 152 [Spraying over planes](152-spraying-over-planes.md)
- 153 [The workload out of the NIC](153-the-workload-out-of-the-nic.md)
- 350 [Today's jobs, and NVLS](350-todays-jobs.md)
- 351 [A chip for each tier](351-a-chip-for-each-tier.md)
- 352 [Inference](352-inference.md)
- 353 [Sick links, failure rates and a NIC's efficiency](353-sick-links-and-failure-rates.md)
- 550 [Deadlines go by a link at its slowest](550-links-at-their-slowest.md)
- 560 [A copy of the whole run finds the deadlocks that a watchdog averts](560-a-copy-of-the-whole-run.md)
- 561 [A dead plane is not congestion](561-a-dead-plane-is-not-congestion.md)
- 910 [NSCC between links of different rates](910-nscc-between-links-of-different-rates.md)
- 911 [A NAK for each overtaken packet](911-a-nak-for-each-overtaken-packet.md)
- 912 [Two messages that were faster than their ideal time](912-two-messages-faster-than-ideal.md)
- 920 [The tuner on two servers, and a latency for each protocol](920-the-tuner-and-a-latency-for-each-protocol.md)
- 990 [A clear-to-send inside a domain is one event](990-a-clear-to-send-in-one-event.md)
- 991 [One driver for `[[training]]` and `[[jobs]]` was built, and lost](991-one-driver-for-training-and-jobs.md)
- 992 [NSCC's shares and the phase of a cable](992-nsccs-shares-and-the-phase-of-a-cable.md)
- 1420 [1420: NVIDIA's open RTT control, and not a guess at ZTR-RTT](1420-nvidias-open-rtt-control.md)
- 1421 [1421: Switches that send CNPs](1421-switches-that-send-cnps.md)
- 1422 [1422: Credit-based flow control as a source of pauses](1422-credit-based-flow-control.md)
- 1440 [1440: One switch that differs, from the import to the verdict](1440-one-switch-that-differs.md)
- 1441 [1441: The operator's names for ports](1441-the-operators-names-for-ports.md)
- 1442 [1442: A host that is slower than its links](1442-a-host-that-is-slower-than-its-links.md)
- 1443 [1443: A storm of one priority, the action `forward`, and reads among all hosts](1443-a-storm-of-one-priority-and-the-action-forward.md)
- 1470 [New hardware and odd devices, tried as a new user would](1470-new-hardware-and-odd-devices-tried-as-a-new-user-would.md)
- 1790 [1790: One source of what links and hosts can carry](1790-one-source-of-what-links-and-hosts-carry.md)
- 1791 [1791: The copies that test a cycle are built from the faults so far](1791-copies-from-the-faults-so-far.md)
- 1792 [1792: SONiC's watchdog differs by chip](1792-sonics-watchdog-by-chip.md)
- 1793 [1793: One repeat of a run serves the cycles after many faults](1793-one-repeat-for-many-faults.md)

## The packet engine, commands and run folders

- 1 [Time: each node lives through a whole window in turn](001-time-model.md)
- 2 [Placement: a barrier between threads, and a tree between processes](002-placement.md)
- 19 [Checkpoints: snapshots and a log, and how often](019-checkpoints.md)
- 20 [Splitting a run over machines](020-splitting-a-run.md)
- 26 [Packet captures by replay](026-captures-by-replay.md)
- 30 [A process for each node: fewer wake-ups, and cheaper ones](030-a-process-for-each-node.md)
- 31 [Around the packet loop: start-up, records and the report](031-around-the-packet-loop.md)
- 32 [What a packet costs on one thread](032-what-a-packet-costs.md)
- 33 [Threads in step: clocks for neighbours, and one thread to a core](033-threads-in-step.md), superseded by [172](172-threads-in-lock-step.md)
- 34 [Balancing threads: three ways that lost to fixed parts](034-balancing-threads.md), superseded by [322](322-threads-that-steal.md)
- 35 [Huge pages won, and profile-guided builds did not](035-allocator-and-builds.md)
- 36 [Half a million messages, outside the packet loop](036-flow-files-outside-the-loop.md)
- 38 [Fewer instructions, not fewer cache lines](038-fewer-instructions.md)
- 39 [A report whose memory stays flat](039-a-flat-report.md)
- 40 [Threads again: where the waiting goes, and a foreman that did harm](040-threads-again.md), superseded by [322](322-threads-that-steal.md)
- 58 [Checking the model's invariants at every barrier](058-invariants-at-every-barrier.md)
- 63 [Taking the inboxes out of the model](063-inboxes-outside-the-model.md)
- 76 [Recording paths, so that victims are named under any routing](076-recording-paths.md)
- 96 [Estimating a run before it starts](096-estimating-a-run.md)
- 113 [Winning back the time of the pinned benchmark](113-winning-back-the-pinned-benchmark.md)
- 145 [Leads about files, and the run folder's format](145-leads-about-files-and-the-folders-format.md)
- 172 [Threads in lock step, on stripes of the fabric](172-threads-in-lock-step.md)
- 180 [The cache lines of a transmission](180-cache-lines-of-a-transmission.md)
- 181 [Planning a QP's ordinary packets at once](181-bursts.md)
- 182 [Switches, and how far the packet loop is from its roofline](182-switches-and-the-roofline.md)
- 190 [Making a message cheap](190-cheap-messages.md)
- 193 [Refusing a run that cannot fit, and new estimates](193-memory-and-estimates.md)
- 200 [Runs without a row for each slice](200-condensed-runs.md)
- 201 [The report's time](201-the-reports-time.md)
- 202 [The recorder's time](202-the-recorders-time.md)
- 256 [Stopping at a time, and a gate for CI](256-until-and-require.md)
- 290 [Thinning the operations of large jobs](290-thinned-operations.md)
- 291 [The disk of a large run](291-the-disk-of-a-large-run.md)
- 292 [The report and the set-up at full size](292-the-report-at-full-size.md)
- 293 [Estimates for all three engines](293-estimates-for-three-engines.md)
- 320 [Inboxes of two words](320-inboxes-of-two-words.md)
- 321 [Longer windows for hosts](321-longer-windows-for-hosts.md)
- 322 [Threads that steal](322-threads-that-steal.md)
- 323 [The cache misses of messages, scale-up transfers and sprayed packets](323-messages-and-sprayed-packets.md)
- 324 [Small gains in the switch, and how to see them](324-small-gains-in-the-switch.md)
- 331 [The cost of recording paths](331-the-cost-of-recording-paths.md)
- 610 [What a condensed run keeps so that its answers are exact](610-totals-of-losses.md)
- 750 [Leads on the packet engine and its loads](750-leads-on-the-packet-engine.md)
- 980 [Pause trees in bounded memory](980-pause-trees-in-bounded-memory.md)
- 981 [Recording what set a pause off](981-recording-what-set-a-pause-off.md)
- 1000 [A switch whose ports catch up](1000-a-switch-whose-ports-catch-up.md)
- 1040 [Totals of slices in place](1040-totals-of-slices-in-place.md)
- 1030 [Packets by value lose, so they stay boxed](1030-packets-by-value.md)
- 1031 [A host's packets and QPs are prefetched in batches](1031-prefetching-in-batches.md)
- 1032 [A NIC that sends in one loop, and less work for each sprayed packet](1032-a-nic-that-sends-in-one-loop.md)
- 945 [Barriers by wall time](945-barriers-by-wall-time.md)
- 946 [Where eight threads lose their time](946-where-eight-threads-lose-their-time.md)
- 1050 [A cheaper log of paths](1050-a-cheaper-log-of-paths.md)
- 1060 [The slices take two thirds of their time, and whole commands are no faster](1060-the-packet-engine-against-its-goals.md)
- 1100 [A switch that forwards descriptors on an express path](1100-a-switch-that-forwards-descriptors.md)
- 1101 [When a switch prefetches](1101-when-a-switch-prefetches.md)
- 1102 [Queues are rings, and the state of pauses is allocated when it is needed](1102-queues-as-rings.md)
- 1120 [A NIC in one loop, with short paths for every scheme](1120-a-nic-in-one-loop.md)
- 1121 [Prefetches into the first-level cache are dropped](1121-prefetches-that-are-dropped.md)
- 1140 [Where whole commands spend their time](1140-where-whole-commands-spend-their-time.md)
- 1141 [The path of a slice](1141-the-path-of-a-slice.md)
- 1142 [Steps on many threads](1142-steps-on-many-threads.md)
- 1143 [The costs behind `describe`, after the new core](1143-the-costs-behind-describe.md)
- 1240 [Where a run's figures so far come from](1240-figures-so-far.md)
- 1241 [The time left](1241-the-time-left.md)
- 1290 [The slices take just over half their time, and whole commands gain up to a quarter](1290-the-new-core-against-its-goals.md)
- 1300 [A scale-up link that runs in turns](1300-a-link-that-runs-in-turns.md)
- 1301 [Less memory for idle priorities](1301-less-memory-for-idle-priorities.md)
- 1302 [One thread against its goal](1302-one-thread-against-its-goal.md)
- 1320 [Mail in one batch](1320-mail-in-one-batch.md)
- 1321 [Tiers side by side, and partitions by rail](1321-tiers-side-by-side.md)
- 1322 [What the tuner mistook, and other waste around the steps](1322-what-the-tuner-mistook.md)
- 1323 [What is left between the threads and their goals](1323-what-is-left-between-threads-and-their-goals.md)
- 1530 [Around the packets](1530-around-the-packets.md)
- 1540 [The cost of a pause](1540-the-cost-of-a-pause.md)
- 1541 [Three changes to the packet path that gained nothing](1541-three-changes-that-gained-nothing.md)
- 1542 [What is left between Kestrel and its goals](1542-what-is-left-on-kestrel.md)
- 1571 [Beside Days 2.0](1571-beside-days.md)
- 1601 [The round against the release](1601-the-round-against-the-release.md)
- 1890 [Reading what was written](1890-reading-what-was-written.md)
- 1891 [One limit on memory, and a watch on it](1891-one-limit-on-memory.md)
- 2051 [One arena, and leaner windows](2051-one-arena.md)
- 2052 [The start and the end of a comparison](2052-the-start-and-the-end-of-a-comparison.md)

## The fluid and sampled engines

- 191 [Coarse units for the fluid engine](191-coarse-units.md)
- 210 [Fluid queues](210-fluid-queues.md)
- 211 [Turns at a NIC in the fluid engine](211-turns-at-a-nic.md)
- 212 [The speed of the fluid engine](212-speed-of-the-fluid-engine.md)
- 220 [Handing a run from the fluid model to packets](220-the-hand-over.md)
- 221 [From windows of packets to figures with intervals](221-combining-windows.md)
- 270 [Phases without barriers](270-phases-without-barriers.md)
- 280 [Dilated rings](280-dilated-rings.md)
- 281 [Rounds in place of longer steps](281-rounds.md)
- 282 [What the fluid engine still costs](282-what-the-fluid-engine-still-costs.md)
- 300 [The cost of a window](300-the-cost-of-a-window.md)
- 301 [Choosing windows during the pass](301-windows-during-the-pass.md)
- 302 [Thinned windows](302-thinned-windows.md)
- 310 [The experts of a hall were a fifth too fast](310-experts-under-dcqcn.md)
- 311 [Solos: all the reads with packets, and nothing else](311-solos.md)
- 312 [What sets an interval](312-intervals.md)
- 313 [Validating what only a very large run does](313-long-steps.md)
- 333 [Advice with sampled runs](333-advice-with-sampled-runs.md)
- 530 [Gaps: what an estimate does not show](530-gaps.md)
- 531 [Order and timing in the fluid model's queues](531-order-and-timing-in-queues.md)
- 600 [Making the figures of estimates right](600-making-estimates-right.md)
- 601 [Turns and rounds only in large runs](601-shortcuts-only-in-large-runs.md)
- 720 [Luck in marks](720-luck-in-marks.md)
- 721 [Campaigns and leads of the estimates](721-campaigns-and-leads-of-the-estimates.md)
- 800 [What is left of the estimates](800-what-is-left-of-the-estimates.md), superseded by [960](960-steps-under-telemetry.md)
- 960 [Steps under telemetry](960-steps-under-telemetry.md)
- 961 [The wait of feedback in a queue](961-the-wait-of-feedback.md)
- 962 [Expected failures of the estimates](962-expected-failures-of-the-estimates.md)
- 970 [Lags, and the senders at the receiver's leaf](970-lags.md)
- 971 [The load of a port under PINT](971-the-load-of-a-port-under-pint.md)
- 972 [Cycles of unasked grants](972-cycles-of-unasked-grants.md)
- 973 [Drops that a window inherits](973-drops-that-a-window-inherits.md)
- 974 [New contradicted estimates](974-new-contradicted-estimates.md)
- 965 [ACKs within a step](965-acks-within-a-step.md)
- 966 [Turns under telemetry](966-turns-under-telemetry.md)
- 967 [False timeouts that are left](967-false-timeouts-that-are-left.md)
- 975 [Turns of grants, and unasked credit](975-turns-of-grants.md)
- 976 [ACKs within a step](976-acks-within-a-step.md)
- 977 [Units that share a QP](977-units-that-share-a-qp.md)
- 978 [Two cases under HPCC](978-two-cases-under-hpcc.md)
- 993 [Reads behind long messages](993-reads-behind-long-messages.md)
- 1010 [A corpus of exact runs, and the baseline of the estimates](1010-a-corpus-of-exact-runs.md)
- 1160 [Answering the gaps of faults](1160-packets-answer-the-gaps.md)
- 1161 [A bound for timeouts in queues](1161-timeouts-in-queues.md)
- 1162 [What a command does when a mark is unsure](1162-going-on-until-it-knows.md)
- 1180 [Measured intervals](1180-measured-intervals.md)
- 1181 [Why windows hardly improved the figures](1181-what-windows-show.md)
- 1200 [Joined units and bundles](1200-joined-units.md)
- 1201 [Telemetry in large runs](1201-telemetry-in-large-runs.md)
- 1202 [Bit errors, rails, and the corpus's worst errors](1202-bit-errors-and-rails.md)
- 1203 [The speed of the fluid pass](1203-the-speed-of-the-pass.md)
- 1260 [Where the time of the main job goes](1260-where-the-time-of-the-main-job-goes.md)
- 1261 [Every packet of `hall-16k`](1261-every-packet-of-the-hall.md)
- 1340 [One pool of cores](1340-one-pool-of-cores.md)
- 1341 [The memory of fluid and sampled runs](1341-the-memory-of-estimates.md)
- 1342 [The cache misses of the fluid pass](1342-the-cache-misses-of-the-pass.md)
- 1343 [Costs, and the time left of estimates](1343-costs-and-the-time-left.md)
- 1344 [Where the time of the main job goes, with one pool of cores](1344-where-the-time-goes-now.md)
- 1360 [Spans that supply the tables](1360-spans-that-supply-the-tables.md)
- 1361 [The shortest span](1361-the-shortest-span.md)
- 1362 [Intervals from the drift](1362-intervals-from-the-drift.md)
- 1363 [The hall on a thousand cores](1363-the-hall-on-a-thousand-cores.md)
- 1380 [The chance of a stall](1380-the-chance-of-a-stall.md)
- 1381 [Going on until it is known](1381-going-on-until-it-is-known.md)
- 1382 [The widths after these changes, and the second half](1382-widths-and-results.md)
- 1500 [The rates that spans inherit](1500-the-rates-that-spans-inherit.md)
- 1501 [Catching up](1501-catching-up.md)
- 1520 [Batches of additions, and why bundles stay as they are](1520-batches-of-additions.md)
- 1521 [Windows and pauses in the share done](1521-the-share-done.md)
- 1522 [Huge pages that wear away](1522-huge-pages-that-wear-away.md)
- 1580 [The hall to its end](1580-the-hall-to-its-end.md)
- 1581 [The hall at full coverage](1581-the-hall-at-full-coverage.md)
- 1502 [The widths of spans, fitted again](1502-the-widths-of-spans-again.md)
- 1510 [Unequal paths in halls](1510-unequal-paths-in-halls.md)
- 1595 [All-to-alls behind rings](1595-all-to-alls-behind-rings.md)
- 1730 [The fluid model checks physics](1730-checks-of-physics.md)
- 1731 [An interval that may miss one time in twenty decides nothing](1731-no-narrow-widths.md)
- 1732 [What was never validated is unsure](1732-what-was-never-validated.md)
- 1733 [What sure marks cost, and what is left to measure](1733-what-sure-marks-cost.md)
- 2000 [Where the time goes on a crowded hall](2000-where-the-time-goes-on-a-crowded-hall.md)
- 2001 [Compiler settings gain nothing on the fluid pass](2001-compiler-settings-for-the-fluid-pass.md)
- 2010 [The roofline of the fluid pass's visits](2010-the-roofline-of-visits.md)
- 2011 [Cheaper visits](2011-cheaper-visits.md)
- 2020 [What links, queues and routes cost in the fluid pass](2020-links-without-atomics.md)
- 2030 [The cost of congestion control in the fluid pass](2030-the-cost-of-congestion-control.md)
- 2031 [Backlogs of reads](2031-backlogs-of-reads.md)
- 2040 [What a message costs in the fluid pass](2040-what-a-message-costs-in-the-fluid-pass.md)
- 2050 [Around the pass and the windows](2050-around-the-pass-and-the-windows.md)
- 2060 [Packets for what is unsure](2060-packets-for-what-is-unsure.md)
- 2061 [The time left, in core-seconds](2061-the-time-left-in-core-seconds.md)
- 2070 [What spans wait for](2070-what-spans-wait-for.md)
- 2071 [The hall at full coverage, again](2071-the-hall-at-full-coverage-again.md)

## Metrics, verdicts, causes and pages

- 23 [How sure a verdict is: Student's t on log ratios, paired by seed](023-paired-intervals.md)
- 24 [Tracing a pause to where it began](024-tracing-pauses.md)
- 25 [The report: one file, and plots that do not mislead](025-the-report-page.md)
- 28 [Reviewing the verdict: a share that hid pauses, a vote that ignored size, and limits nobody could meet](028-reviewing-the-verdict.md)
- 55 [The cause of a missed requirement: a critical path, and what its links were doing](055-causes-of-missed-requirements.md), superseded by [142](142-causes-by-reruns.md)
- 56 [Metrics that cannot be diluted: the worst port, and the worst load](056-metrics-that-cannot-be-diluted.md)
- 60 [Did senders back off in time? One answer for each incast](060-back-offs-for-each-incast.md)
- 94 [Iteration time, exposed communication and the critical path](094-metrics-of-iterations.md)
- 106 [One screen of output, and what can be bought](106-one-screen-and-what-can-be-bought.md)
- 107 [A first page for whoever signs the order](107-a-first-page-for-whoever-signs.md)
- 108 [The pause map as a tree, and the trace of one QP](108-the-pause-tree-and-the-trace-of-a-qp.md)
- 118 [Leads about verdicts and searches](118-leads-about-verdicts-and-searches.md)
- 140 [One key for the ranking](140-one-key-for-the-ranking.md)
- 142 [Causes by reruns](142-causes-by-reruns.md)
- 143 [Pauses or other traffic, and reordering or collisions](143-pauses-or-other-traffic.md)
- 144 [A verdict names its runs](144-a-verdict-names-its-runs.md)
- 165 [The verdict's rules, tried as a new user would](165-the-verdicts-rules-tried-as-a-new-user-would.md)
- 166 [The rule for causes, tried as a new user would](166-causes-on-drawn-cases.md)
- 230 [How many seeds a verdict takes](230-seeds-auto.md)
- 257 [Comparing designs by cost](257-designs-by-cost.md)
- 330 [Seeds that cannot change the choice](330-seeds-that-cannot-change-the-choice.md)
- 532 [The cost of bit errors](532-the-cost-of-bit-errors.md)
- 540 [One rule for passing, and one for a mark](540-one-rule-for-passing.md)
- 730 [The leads and admitted limits of verdicts](730-the-leads-and-admitted-limits-of-verdicts.md)
- 770 [Leads on the gate, on bills and on searches](770-leads-on-gates-and-bills.md)
- 840 [Doubting the origins of pauses in a condensed run](840-doubting-the-origins-of-pauses.md), superseded by [981](981-recording-what-set-a-pause-off.md)
- 930 [One wording for figures, marks and differences](930-one-wording-for-figures-marks-and-differences.md)
- 1242 [Whether a change exceeds the noise](1242-before-and-after.md)
- 1910 [One place combines seeds](1910-one-place-combines-seeds.md)
- 1911 [Causes, load by load](1911-causes-load-by-load.md)
- 1912 [Leads on answers, clients and pages](1912-leads-on-answers.md)

## Sweeps, searches and advice

- 21 [Jobs: one key for "done before", and cheap to make](021-jobs-and-sweeps.md)
- 22 [Tuning: rounds near the best so far, and a check on fresh seeds](022-tuning.md)
- 57 [Choosing from few runs: a sweep's best point, fresh seeds, and intervals from two seeds](057-choosing-from-few-runs.md)
- 97 [One search, which follows causes and simplifies before it confirms](097-one-search-driver.md)
- 98 [How many seeds confirm an answer](098-confirming-an-answer.md)
- 99 [What to change for each cause](099-what-to-change-for-each-cause.md)
- 100 [Proving a requirement impossible before any run](100-proving-a-requirement-impossible.md)
- 101 [Search methods: evolution and causes, against a library's TPE and random search](101-search-methods.md)
- 102 [`tune` and `buffer` as special cases of one search](102-one-search.md)
- 109 [Advice that rests on what cannot be loaded](109-advice-that-cannot-be-loaded.md)
- 112 [Searching the settings on each purchase](112-searching-each-purchase.md)
- 231 [A search in few, wide rounds](231-wide-rounds.md)
- 232 [A cheaper first look at a candidate](232-screening-candidates.md)
- 233 [The link failure that hurts most](233-the-worst-link-failure.md)
- 332 [Surviving a link at full size](332-surviving-a-link-at-full-size.md)
- 334 [Fewer runs for Kestrel, and larger puzzles](334-fewer-runs-and-larger-puzzles.md)
- 541 [Cuts for every load](541-cuts-for-every-load.md)
- 810 [The cut that costs sixteen timeouts](810-the-cut-that-costs-sixteen-timeouts.md), superseded by [911](911-a-nak-for-each-overtaken-packet.md)
- 1572 [The Kestrel study with newer hardware](1572-the-kestrel-study-with-newer-hardware.md)
- 1850 [Surviving any one cut](1850-surviving-any-cut.md)

## Imports, exports and calibration

- 9 [Imported schedules: flows, and steps that send nothing](009-imported-schedules.md)
- 66 [Renaming settings without breaking a scenario: aliases are resolved in each layer](066-aliases-for-settings.md)
- 93 [Reading SimAI's workloads and Chakra traces: what their own files showed](093-reading-simai-workloads-and-chakra-traces.md)
- 103 [Exporting real configuration: round first, and account for every setting](103-exporting-real-configuration.md)
- 104 [Importing real configuration: a list of cables, one value for all, and notes for the rest](104-importing-real-configuration.md)
- 105 [Counters under the names that operators know](105-counters-under-operators-names.md)
- 155 [Imports that misread in silence](155-imports-that-misread-in-silence.md)
- 192 [Taking real clusters](192-real-clusters.md)
- 255 [Files as people save them](255-files-as-people-save-them.md)
- 258 [Calibration](258-calibration.md)
- 620 [Leads on the import and the export](620-leads-on-import-and-export.md)
- 650 [What a log determines](650-what-a-log-determines.md)
- 780 [Leads on files, exports and tiers](780-leads-on-files-and-exports.md)
- 1870 [Whose each imported value is](1870-whose-each-imported-value-is.md)
- 1871 [The names of ports in an export](1871-names-of-ports-in-an-export.md)
- 1872 [Calibrating the test that was run](1872-calibrating-the-test-that-was-run.md)

## Python, the library and plug-ins

- 65 [A library, and one scheduler for its runs](065-the-library-and-one-scheduler.md)
- 250 [A runtime for plug-ins](250-a-runtime-for-plug-ins.md)
- 251 [The Python package](251-the-python-package.md)
- 630 [Values and forks in the Python package](630-values-and-forks-in-python.md)
- 631 [Counting a plug-in's instructions](631-counting-a-plug-ins-instructions.md)
- 632 [Leads on Python and plug-ins](632-leads-on-python-and-plug-ins.md)
- 760 [Varied settings in Python's results](760-varied-settings-in-python.md)

## The cluster

- 15 [The ledger: one record for a run, and leases that only suggest](015-ledger.md), superseded by [160](160-one-truth.md)
- 16 [The store: every file on every server](016-store.md), superseded by [160](160-one-truth.md)
- 17 [A server that returns: never trust a disk if there is a quorum to ask](017-returning-servers.md), superseded by [161](161-catching-up.md)
- 18 [Handing out runs to a thousand workers](018-dispatch.md)
- 27 [Signing in to the pages, and having Slurm restart workers](027-pages-and-slurm.md)
- 29 [Mending what the audit found](029-what-the-audit-found.md)
- 37 [After a power loss, the longest log must lead](037-the-longest-log.md), superseded by [160](160-one-truth.md)
- 48 [A share of a split run is not a busy core](048-a-share-is-not-a-core.md)
- 50 [The last survivor must commit its whole log](050-the-last-survivor.md), superseded by [160](160-one-truth.md)
- 160 [One truth: the stores' records](160-one-truth.md)
- 161 [Catching up, and an etcd that is never restarted](161-catching-up.md)
- 162 [The cluster's five known issues, and what no cluster can know](162-what-no-cluster-can-know.md)
- 163 [Upgrading a store](163-upgrading-a-store.md)
- 164 [The tests that one truth replaced](164-the-tests-that-one-truth-replaced.md)
- 170 [Reviewing one truth](170-reviewing-one-truth.md)
- 171 [Checking one truth from outside](171-checking-one-truth-from-outside.md)
- 240 [A deletion's witnesses](240-a-deletions-witnesses.md)
- 241 [The build, the measuring and the protocol](241-three-identities.md)
- 242 [Overload](242-overload.md)
- 243 [Taking runs by memory, and pre-empting sweeps](243-memory-and-pre-emption.md)
- 244 [Storing only what cannot be recomputed](244-storing-what-cannot-be-recomputed.md)
- 245 [Adding and removing servers](245-adding-and-removing-servers.md)
- 246 [The windows of a sampled run on many workers](246-windows-on-many-workers.md)
- 265 [Checking the cluster after its growth](265-checking-the-cluster-after-its-growth.md)
- 340 [Many short runs](340-many-short-runs.md)
- 341 [Whole windows on helpers](341-whole-windows-on-helpers.md)
- 342 [Changes of servers at once](342-changes-of-servers-at-once.md)
- 343 [Sampled runs on many machines](343-sampled-runs-on-many-machines.md)
- 500 [One list of servers, chosen by the stores](500-one-list-of-servers.md)
- 501 [A server is removed only after a proof](501-proof-before-removal.md)
- 510 [What a deletion takes](510-what-a-deletion-takes.md)
- 511 [Reading a copy of the earlier ledger](511-reading-a-copy-of-the-ledger.md)
- 512 [Results without tables](512-results-without-tables.md)
- 640 [The leads and admitted limits of the servers](640-the-leads-and-admitted-limits-of-the-servers.md)
- 660 [Servers that fall behind shed handshakes and shrink their limits](660-overload.md)
- 661 [What became of the queue's admitted faults](661-admitted-faults-of-the-queue.md)
- 700 [Leaving a cluster without a loss](700-leaving-a-cluster-without-a-loss.md)
- 701 [The servers' admitted limits and leads, again](701-the-servers-admitted-limits-again.md)
- 704 [Simultaneous saves, and an empty first server](704-simultaneous-saves-and-an-empty-first-server.md), superseded by [940](940-a-first-start-is-an-act-of-its-own.md)
- 706 [Handing over, again](706-handing-over-again.md)
- 710 [When a run fits no worker, and whose run gives way](710-the-queues-rules.md)
- 711 [What became of the leads on the queue](711-the-queues-leads.md)
- 940 [A first start is an act of its own](940-a-first-start-is-an-act-of-its-own.md)
- 941 [Servers without the token](941-servers-without-the-token.md)
- 1220 [Runs that move](1220-runs-that-move.md)
- 1221 [Measuring moves and large sweeps](1221-measuring-moves-and-large-sweeps.md)
- 1270 [An outside check of runs that move](1270-checking-runs-that-move.md)
- 1400 [A thousand workers with long runs](1400-a-thousand-workers.md)
- 1401 [Workers analyse their runs](1401-workers-analyse-their-runs.md)
- 1402 [Five hundred machines](1402-five-hundred-machines.md)
- 1475 [An outside check of spans, the cluster and the live fabric](1475-outside-check-of-spans-and-the-cluster.md)
- 1700 [Copies, whatever becomes of a server](1700-copies-whatever-becomes-of-a-server.md)
- 1701 [A plain copy of a running store](1701-a-plain-copy-of-a-running-store.md)
- 1702 [Shutting out a server or a token](1702-shutting-out-a-server-or-a-token.md)
- 1703 [Three rules for upgrades](1703-three-rules-for-upgrades.md)
- 1704 [A deletion that no disk can order](1704-a-deletion-that-no-disk-can-order.md)
- 1705 [Suspected losses, on real servers](1705-suspected-losses-on-real-servers.md)
- 1760 [One state machine for attempts](1760-one-state-machine-for-attempts.md)
- 2090 [A pass that waits for windows on idle helpers](2090-a-pass-that-waits-for-windows.md)

## The live fabric

- 12 [Keeping time in a live fabric](012-live-fabric.md)
- 13 [Exactly once across a restart](013-exactly-once.md)
- 53 [Replicating a NIC's journal](053-replicating-the-journal.md)
- 54 [Probing before resending, in a live fabric](054-probing-before-resending.md)
- 64 [The model does not know about the live fabric](064-model-without-the-live-fabric.md)
- 156 [The live fabric's token, and the limit of its promise](156-the-live-fabrics-token-and-its-limit.md)
- 157 [Upgrading a live fabric's folder](157-upgrading-a-live-folder.md)
- 168 [The live fabric and the imports, tried as a new user would](168-the-live-fabric-and-imports-tried-as-a-new-user-would.md)
- 520 [Upgrading a live folder, all or nothing](520-upgrading-a-live-folder-all-or-nothing.md)
- 740 [The live fabric's leads and admitted limits](740-leads-and-limits-of-the-live-fabric.md)
- 745 [A trial of the live fabric's fixes](745-a-trial-of-the-live-fabrics-fixes.md)
- 830 [Two unfinished fixes of the live fabric](830-two-unfinished-fixes-of-the-live-fabric.md), superseded by [951](951-proof-for-an-unused-nic.md)
- 950 [TLS for the live fabric](950-tls-for-the-live-fabric.md)
- 951 [Proof for a NIC that has never been used](951-proof-for-an-unused-nic.md)
- 955 [The cluster and the live fabric, tried from outside](955-the-cluster-and-the-live-fabric-from-outside.md)
- 956 [A client's message waits by two clocks](956-a-wait-by-two-clocks.md)
- 957 [Loopback addresses are taken in turn](957-loopback-addresses-in-turn.md)
- 1820 [1820. Nothing slow stops a node's heartbeat](1820-nothing-slow-stops-the-heartbeat.md)
- 1821 [1821. Neighbours go on from bookmarks](1821-bookmarks-for-outcomes.md)

## Tests, builds, reviews and documents

- 4 [Agreeing with HPCC's ns-3](004-agreeing-with-hpcc-ns3.md)
- 41 [Fuzzing files: the parsers held, and what they let through did not](041-fuzzing-files.md)
- 42 [Fuzzing the wires: forge one number, and make the checksum right](042-fuzzing-the-wires.md)
- 43 [An intruder: the token held, and what stood around it did not](043-an-intruder.md)
- 44 [Mutants: what the tests let through, and one build for all of them](044-mutants.md)
- 45 [The first ten minutes: what a newcomer tripped on](045-the-first-ten-minutes.md)
- 46 [Reviewing the core: a run that never ended, and one that was given up for lost](046-reviewing-the-core.md)
- 47 [Reading the upper crates as a new maintainer](047-reviewing-the-upper-crates.md)
- 49 [The first build: thin LTO, and little effort for cold crates](049-the-first-build.md)
- 70 [Running every fault test on two kinds of hardware, and what that found](070-fault-tests-on-two-kinds-of-hardware.md)
- 80 [Agreeing with uet-htsim on fabrics that we have not seen](080-agreeing-with-uet-htsim.md)
- 81 [Fitting the default latencies to hardware](081-fitting-the-default-latencies.md)
- 82 [Checking against hardware: gates, guides, and the misses that we kept](082-gates-and-guides.md)
- 88 [Agreeing with SimAI: its schedule, its ACKs and its switch ids](088-agreeing-with-simai.md)
- 110 [The Kestrel study, from four searches](110-the-kestrel-study.md), superseded by [131](131-the-kestrel-study-after-the-fixes.md)
- 114 [Checking the promises from outside](114-checking-the-promises.md)
- 119 [A campaign of hostile scenarios, and the pinned digests](119-a-campaign-of-hostile-scenarios.md)
- 121 [Signals, kills and full disks, tried on the real program](121-signals-kills-and-full-disks.md)
- 130 [What became of each of the reviewers' leads](130-what-became-of-each-lead.md)
- 131 [The Kestrel study after the fixes](131-the-kestrel-study-after-the-fixes.md)
- 132 [A second campaign of hostile scenarios](132-a-second-campaign-of-hostile-scenarios.md)
- 133 [The testers' leads](133-the-testers-leads.md)
- 134 [The whole suite under load, and on two cores](134-the-whole-suite-under-load.md)
- 135 [A quicker first build, four crates for the report, and a library without the command](135-a-quicker-first-build.md)
- 167 [A review of the rule about deadlocks](167-review-of-the-deadlock-rule.md)
- 169 [NICs and NCCL, tried as a new user would](169-nics-and-nccl-tried-as-a-new-user-would.md)
- 271 [Imports that run one way, and former names](271-one-way-imports.md)
- 272 [Three mechanisms that a library does not replace](272-what-stays-our-own.md)
- 273 [The first build, with two more engines and plug-ins](273-the-build-again.md)
- 274 [Every change up to commit 578639dc](274-changes-up-to-the-first-release.md)
- 275 [The audit's history](275-history-of-the-audit.md)
- 276 [Runs of the chaos test](276-runs-of-the-chaos-test.md)
- 277 [Earlier benchmarks of the pinned scenario and of the cluster](277-earlier-benchmarks.md)
- 551 [Room for the tests](551-room-for-the-tests.md)
- 552 [What the fixes after c35146c9 cost](552-what-the-fixes-cost.md)
- 553 [What is left to check](553-left-to-check.md)
- 670 [Fuzzing again: the new readers held, and three forged run folders did not](670-fuzzing-again.md)
- 900 [CI in 12 minutes: stages side by side, and a process for each test](900-ci-side-by-side.md)
- 901 [The release build takes 24.5 CPU-minutes, and misses the goal of 15](901-the-release-builds-cpu-time.md)
- 985 [Trying to break the corrected answers](985-trying-to-break-the-corrected-answers.md)
- 1275 [An outside test of the new core, the estimates, figures so far and `compare`](1275-an-outside-test-of-the-new-core-and-estimates.md)
- 1280 [A review of the tests that changed with the new packet core](1280-review-of-changed-tests.md)
- 1460 [A shorter manual](1460-the-manual.md)
- 1461 [A library for shell scripts, and cycles between files](1461-shell-parsers-and-cycles.md)
- 1550 [The round, checked from outside at commit d2cb7c9f](1550-the-round-checked-from-outside.md)
- 1560 [Saying each thing once](1560-saying-each-thing-once.md)
- 1590 [The manual and its promises, from outside](1590-the-manual-and-its-promises-from-outside.md)
- 1600 [The last check from outside, at commit cf163d05](1600-the-last-check-from-outside.md)
- 1570 [The comparisons, after the new packet core](1570-the-comparisons-after-the-new-core.md)
- 1930 [Outside checks of the fixes since 265ee6e6](1930-outside-checks-of-the-fixes.md)
