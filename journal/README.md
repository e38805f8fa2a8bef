# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses. Single bugs have [their own folder](bugs/README.md).

- [Time: each node lives through a whole window in turn](001-time-model.md)
- [Placement: a barrier between threads, and a tree between processes](002-placement.md)
- [The queue limit: headroom that only the full queue can free](003-queue-limit.md)
- [Agreeing with HPCC's ns-3](004-agreeing-with-hpcc-ns3.md)
- [The scheme trait: lazy ticks, an enum, and a rate with a window](005-scheme-trait.md)
- [Credit on a lossless fabric, and the defaults that papers leave open](006-credit-and-delay.md)
- [Choosing paths, and telling loss from reordering](007-paths.md)
- [Collectives](008-collectives.md)
- [Imported schedules: flows, and steps that send nothing](009-imported-schedules.md)
- [A watchdog that drops nothing](010-watchdog.md)
- [Routes under faults: switches learn from each other](011-routes-under-faults.md)
- [Keeping time in a live fabric](012-live-fabric.md)
- [Exactly once across a restart](013-exactly-once.md)
- [The victim scenario: harm that is not hash luck](014-victim-scenario.md)
- [The ledger: one record for a run, and leases that only suggest](015-ledger.md)
- [The store: every file on every server](016-store.md)
- [A server that returns: never trust a disk if there is a quorum to ask](017-returning-servers.md)
- [Handing out runs to a thousand workers](018-dispatch.md)
- [Checkpoints: snapshots and a log, and how often](019-checkpoints.md)
- [Splitting a run over machines](020-splitting-a-run.md)
- [Jobs: one key for "done before", and cheap to make](021-jobs-and-sweeps.md)
- [Tuning: rounds near the best so far, and a check on fresh seeds](022-tuning.md)
- [How sure a verdict is: Student's t on log ratios, paired by seed](023-paired-intervals.md)
- [Tracing a pause to where it began](024-tracing-pauses.md)
- [The report: one file, and plots that do not mislead](025-the-report-page.md)
- [Packet captures by replay](026-captures-by-replay.md)
- [Signing in to the pages, and having Slurm restart workers](027-pages-and-slurm.md)
- [Reviewing the verdict: diluted pauses, the vote, and limits out of reach](028-reviewing-the-verdict.md)
- [Mending what the audit found: old disks, torn diaries and full workers](029-what-the-audit-found.md)
- [A process for each node: fewer wake-ups, and cheaper ones](030-a-process-for-each-node.md)
- [Around the packet loop: start-up, records and the report](031-around-the-packet-loop.md)
- [What a packet costs on one thread](032-what-a-packet-costs.md)
- [Threads in step: clocks for neighbours, and one thread to a core](033-threads-in-step.md)
- [Balancing threads: three ways that lost to fixed parts](034-balancing-threads.md)
- [Huge pages won, and profile-guided builds did not](035-allocator-and-builds.md)
- [Half a million messages, outside the packet loop](036-flow-files-outside-the-loop.md)
- [After a power loss, the longest log must lead](037-the-longest-log.md)
- [Fewer instructions, not fewer cache lines](038-fewer-instructions.md)
- [A report whose memory stays flat](039-a-flat-report.md)
- [Threads again: where the waiting goes, and a foreman that did harm](040-threads-again.md)
- [Fuzzing files: the parsers held, and what they let through did not](041-fuzzing-files.md)
- [Fuzzing the wires: forge one number, and make the checksum right](042-fuzzing-the-wires.md)
- [An intruder: the token held, and what stood around it did not](043-an-intruder.md)
- [Mutants: what the tests let through, and one build for all of them](044-mutants.md)
- [The first ten minutes: what a newcomer tripped on](045-the-first-ten-minutes.md)
- [Reviewing the core: a run that never ended, and one that was given up for lost](046-reviewing-the-core.md)
- [Reading the upper crates as a new maintainer](047-reviewing-the-upper-crates.md)
- [A share of a split run is not a busy core](048-a-share-is-not-a-core.md)
- [The first build: thin LTO, and little effort for cold crates](049-the-first-build.md)
- [The last survivor must commit its whole log](050-the-last-survivor.md)
- [Keeping the pause bound: link credits](051-link-credits.md)
- [Refusing a bound that cannot be kept: by the run, and not by a formula](052-refusing-a-bound.md)
- [Replicating a NIC's journal: three backups, and any one confirms](053-replicating-the-journal.md)
- [Probing before resending, in a live fabric](054-probing-before-resending.md)
- [The cause of a missed requirement: a critical path, and what its links were doing](055-causes-of-missed-requirements.md)
- [Metrics that cannot be diluted: the worst port, and the worst load](056-metrics-that-cannot-be-diluted.md)
- [Choosing from few runs: a sweep's best point, fresh seeds, and intervals from two seeds](057-choosing-from-few-runs.md)
- [Checking the model's invariants at every barrier](058-invariants-at-every-barrier.md)
- [Settings mean what they say: ECN thresholds, and the order of links](059-settings-mean-what-they-say.md)
- [Did senders back off in time? One answer for each incast](060-back-offs-for-each-incast.md)
- [PowerTCP: the first ACK, and a record that its authors never initialise](061-powertcp-first-ack.md)
- [`credit` is our own, and the study that recommended it is withdrawn](062-credit-is-our-own.md)
- [Taking the inboxes out of the model: more instructions, and no more time](063-inboxes-outside-the-model.md)
- [The model does not know about the live fabric](064-model-without-the-live-fabric.md)
- [A library, and one scheduler for its runs](065-the-library-and-one-scheduler.md)
- [Renaming settings without breaking a scenario: aliases are resolved in each layer](066-aliases-for-settings.md)
- [The latency of switches and NICs is carried on the link, and counts in the lookahead](067-latency-on-the-link.md)
- [Cables in metres, and cables that differ within a tier](068-cables-in-metres.md)
- [The defaults become those of hardware, and `ideal` keeps the old results](069-hardware-defaults.md)
- [Running every fault test on two kinds of hardware, and what that found](070-fault-tests-on-two-kinds-of-hardware.md)
- [ACK coalescing: each scheme has its own interval, and the sender asks before it would wait](071-ack-coalescing.md)
- [One CNP interval for each QP, or one for the port: the read takes as long, but the pauses differ](072-cnp-interval-scope.md)
- [Slices, and headroom that can run out](073-slices-and-shared-headroom.md)
- [Presets that are whole chips, and SONiC's tests on our switch](074-presets-and-sonics-tests.md)
- [Adaptive routing: one mechanism for flowlets and for packets](075-adaptive-routing.md)
- [Recording paths, so that victims are named under any routing](076-recording-paths.md)
- [Packet trimming, and comparing a fabric that has PFC with one that has none](077-trimming.md)
- [An entropy value for each packet, and when REPS stops exploring](078-entropy-values.md)
- [RCCC beside `credit`: a balance in place of an offset](079-rccc-beside-credit.md)
- [Agreeing with uet-htsim on fabrics that we have not seen](080-agreeing-with-uet-htsim.md)
- [Fitting the default latencies to hardware](081-fitting-the-default-latencies.md)
- [Checking against hardware: gates, guides, and the misses that we kept](082-gates-and-guides.md)
- [Time that was wrongly put down to the scheme](083-time-that-was-wrongly-put-down-to-the-scheme.md)
- [Messages that were starved by trimmed packets](084-starved-by-headers.md)
- [Rails, planes and storage networks, and hosts that really use all their ports](085-rails-planes-and-storage.md)
- [Names for nodes](086-names-of-nodes.md)
- [Transfers inside a scale-up domain: shared bandwidth, and no packets](087-transfers-inside-a-scale-up-domain.md)
- [Agreeing with SimAI: its schedule, its ACKs and its switch ids](088-agreeing-with-simai.md)
- [Collectives as NCCL runs them: a limited buffer, clear-to-send in packets, and slices](089-collectives-as-nccl-runs-them.md)
- [The tuner and the latency of a step, and what hardware can confirm of them](090-the-tuner-and-step-latencies.md)
- [A job is a program for each rank, and an operation is known by its message ids](091-programs-for-ranks.md)
- [Llama 3 70B at full size](092-llama-at-full-size.md)
- [Reading SimAI's workloads and Chakra traces: what their own files showed](093-reading-simai-workloads-and-chakra-traces.md)
- [Iteration time, exposed communication and the critical path](094-metrics-of-iterations.md)
- [A Kestrel that someone would build, with requirements from physical bounds](095-a-kestrel-that-someone-would-build.md)
- [Estimating a run before it starts](096-estimating-a-run.md)
- [One search, which follows causes and simplifies before it confirms](097-one-search-driver.md)
- [How many seeds confirm an answer](098-confirming-an-answer.md)
- [What to change for each cause](099-what-to-change-for-each-cause.md)
- [Proving a requirement impossible before any run](100-proving-a-requirement-impossible.md)
- [Search methods: evolution and causes, against a library's TPE and random search](101-search-methods.md)
- [`tune` and `buffer` as special cases of one search](102-one-search.md)
- [Exporting real configuration: round first, and account for every setting](103-exporting-real-configuration.md)
- [Importing real configuration: a list of cables, one value for all, and notes for the rest](104-importing-real-configuration.md)
- [Counters under the names that operators know](105-counters-under-operators-names.md)
- [One screen of output, and what can be bought](106-one-screen-and-what-can-be-bought.md)
- [A first page for whoever signs the order](107-a-first-page-for-whoever-signs.md)
- [The pause map as a tree, and the trace of one QP](108-the-pause-tree-and-the-trace-of-a-qp.md)
- [Advice that rests on what cannot be loaded](109-advice-that-cannot-be-loaded.md)
- [Winning back the time of the pinned benchmark](113-winning-back-the-pinned-benchmark.md)
- [Checking the promises from outside](114-checking-the-promises.md)
- [The leads of the model](115-the-leads-of-the-model.md)
- [Leads about verdicts and searches](118-leads-about-verdicts-and-searches.md)
- [A campaign of hostile scenarios, and the pinned digests](119-a-campaign-of-hostile-scenarios.md)
- [The Kestrel study, from four searches](110-the-kestrel-study.md)
- [Senders that time out together](111-senders-that-time-out-together.md)
- [Searching the settings on each purchase](112-searching-each-purchase.md)
- [Signals, kills and full disks, tried on the real program](121-signals-kills-and-full-disks.md)
- [What became of each of the reviewers' leads](130-what-became-of-each-lead.md)
- [The Kestrel study after the fixes](131-the-kestrel-study-after-the-fixes.md)
- [A second campaign of hostile scenarios](132-a-second-campaign-of-hostile-scenarios.md)
- [The testers' leads](133-the-testers-leads.md)
- [The whole suite under load, and on two cores](134-the-whole-suite-under-load.md)
- [One key for the ranking](140-one-key-for-the-ranking.md)
- [Results that a real switch gives](141-results-that-a-real-switch-gives.md)
- [Causes by reruns](142-causes-by-reruns.md)
- [A verdict names its runs](144-a-verdict-names-its-runs.md)
- [Leads about files, and the run folder's format](145-leads-about-files-and-the-folders-format.md)
- [A copy of the run decides what is a deadlock](146-a-copy-decides-what-is-a-deadlock.md)
- [The testers' leads about deadlocks and ideal times](147-leads-about-deadlocks-and-ideal-times.md)
- [NCCL's channels and Megatron-LM's buckets](148-nccls-channels-and-megatrons-buckets.md)
- [A job's timers](149-a-jobs-timers.md)
- [NCCL's lists, and which scheme a NIC runs](150-nccls-lists-and-a-nics-scheme.md)
- [Imports that misread in silence](155-imports-that-misread-in-silence.md)
- [The live fabric's token, and the limit of its promise](156-the-live-fabrics-token-and-its-limit.md)
- [Upgrading a live fabric's folder](157-upgrading-a-live-folder.md)
- [A QP's own round trip](151-a-qps-own-round-trip.md)
- [Spraying over planes](152-spraying-over-planes.md)
- [The workload out of the NIC](153-the-workload-out-of-the-nic.md)
- [One truth: the stores' records](160-one-truth.md)
- [Catching up, and an etcd that is never restarted](161-catching-up.md)
- [The cluster's five known issues, and what no cluster can know](162-what-no-cluster-can-know.md)
- [Upgrading a store](163-upgrading-a-store.md)
- [The tests that one truth replaced](164-the-tests-that-one-truth-replaced.md)
- [The verdict's rules, tried as a new user would](165-the-verdicts-rules-tried-as-a-new-user-would.md)
- [The live fabric and the imports, tried as a new user would](168-the-live-fabric-and-imports-tried-as-a-new-user-would.md)
- [A quicker first build, four crates for the report, and a library without the command](135-a-quicker-first-build.md)
- [A review of the rule about deadlocks](167-review-of-the-deadlock-rule.md)
- [The rule for causes, tried as a new user would](166-causes-on-drawn-cases.md)
- [NICs and NCCL, tried as a new user would](169-nics-and-nccl-tried-as-a-new-user-would.md)
- [Pauses or other traffic, and reordering or collisions](143-pauses-or-other-traffic.md)
- [Reviewing one truth](170-reviewing-one-truth.md)
- [Checking one truth from outside](171-checking-one-truth-from-outside.md)
- [Threads in lock step, on stripes of the fabric](172-threads-in-lock-step.md)
- [180: The cache lines of a transmission](180-cache-lines-of-a-transmission.md)
- [181: Planning a QP's ordinary packets at once](181-bursts.md)
- [182: Switches, and how far the packet loop is from its roofline](182-switches-and-the-roofline.md)
- [Fluid queues](210-fluid-queues.md)
- [Turns at a NIC in the fluid engine](211-turns-at-a-nic.md)
- [How many seeds a verdict takes](230-seeds-auto.md)
- [A deletion's witnesses](240-a-deletions-witnesses.md)
- [](250-a-runtime-for-plug-ins.md)
- [](251-the-python-package.md)
- [Files as people save them](255-files-as-people-save-them.md)
- [Stopping at a time, and a gate for CI](256-until-and-require.md)
- [Making a message cheap](190-cheap-messages.md)
- [Coarse units for the fluid engine](191-coarse-units.md)
- [Taking real clusters](192-real-clusters.md)
- [Refusing a run that cannot fit, and new estimates](193-memory-and-estimates.md)
- [Runs without a row for each slice](200-condensed-runs.md)
- [The report's time](201-the-reports-time.md)
- [The recorder's time](202-the-recorders-time.md)
- [The speed of the fluid engine](212-speed-of-the-fluid-engine.md)
- [Handing a run from the fluid model to packets](220-the-hand-over.md)
- [From windows of packets to figures with intervals](221-combining-windows.md)
- [A search in few, wide rounds](231-wide-rounds.md)
- [A cheaper first look at a candidate](232-screening-candidates.md)
- [The link failure that hurts most](233-the-worst-link-failure.md)
- [The build, the measuring and the protocol](241-three-identities.md)
- [Overload](242-overload.md)
- [Taking runs by memory, and pre-empting sweeps](243-memory-and-pre-emption.md)
- [Storing only what cannot be recomputed](244-storing-what-cannot-be-recomputed.md)
- [Adding and removing servers](245-adding-and-removing-servers.md)
- [The windows of a sampled run on many workers](246-windows-on-many-workers.md)
- [Comparing designs by cost](257-designs-by-cost.md)
- [Calibration](258-calibration.md)
- [Checking the cluster after its growth](265-checking-the-cluster-after-its-growth.md)
- [Every change up to commit 578639dc](274-changes-up-to-the-first-release.md)
- [The audit's history](275-history-of-the-audit.md)
- [Runs of the chaos test](276-runs-of-the-chaos-test.md)
- [Three mechanisms that a library does not replace](272-what-stays-our-own.md)
- [Phases without barriers](270-phases-without-barriers.md)
- [Imports that run one way, and former names](271-one-way-imports.md)
- [The first build, with two more engines and plug-ins](273-the-build-again.md)
- [The cost of a window](300-the-cost-of-a-window.md)
- [Choosing windows during the pass](301-windows-during-the-pass.md)
- [Thinned windows](302-thinned-windows.md)
- [Seeds that cannot change the choice](330-seeds-that-cannot-change-the-choice.md)
- [The cost of recording paths](331-the-cost-of-recording-paths.md)
- [Sampled runs on many machines](343-sampled-runs-on-many-machines.md)
- [Today's jobs, and NVLS](350-todays-jobs.md)
- [A chip for each tier](351-a-chip-for-each-tier.md)
- [Inference](352-inference.md)
- [Sick links, failure rates and a NIC's efficiency](353-sick-links-and-failure-rates.md)
- [Surviving a link at full size](332-surviving-a-link-at-full-size.md)
- [Advice with sampled runs](333-advice-with-sampled-runs.md)
- [Earlier benchmarks of the pinned scenario and of the cluster](277-earlier-benchmarks.md)
- [Dilated rings](280-dilated-rings.md)
- [Rounds in place of longer steps](281-rounds.md)
- [What the fluid engine still costs](282-what-the-fluid-engine-still-costs.md)
- [Thinning the operations of large jobs](290-thinned-operations.md)
- [The disk of a large run](291-the-disk-of-a-large-run.md)
- [The report and the set-up at full size](292-the-report-at-full-size.md)
- [Estimates for all three engines](293-estimates-for-three-engines.md)
- [The experts of a hall were a fifth too fast](310-experts-under-dcqcn.md)
- [Solos: all the reads with packets, and nothing else](311-solos.md)
- [What sets an interval](312-intervals.md)
- [Validating what only a very large run does](313-long-steps.md)
- [320: Inboxes of two words](320-inboxes-of-two-words.md)
- [321: Longer windows for hosts](321-longer-windows-for-hosts.md)
- [322: Threads that steal](322-threads-that-steal.md)
- [323: The cache misses of messages, scale-up transfers and sprayed packets](323-messages-and-sprayed-packets.md)
- [324: Small gains in the switch, and how to see them](324-small-gains-in-the-switch.md)
- [Many short runs](340-many-short-runs.md)
- [Whole windows on helpers](341-whole-windows-on-helpers.md)
- [Changes of servers at once](342-changes-of-servers-at-once.md)
- [Fewer runs for Kestrel, and larger puzzles](334-fewer-runs-and-larger-puzzles.md)
- [Deadlines go by a link at its slowest](550-links-at-their-slowest.md)
- [One list of servers, chosen by the stores](500-one-list-of-servers.md)
- [A server is removed only after a proof](501-proof-before-removal.md)
- [What a deletion takes](510-what-a-deletion-takes.md)
- [Reading a copy of the earlier ledger](511-reading-a-copy-of-the-ledger.md)
- [Upgrading a live folder, all or nothing](520-upgrading-a-live-folder-all-or-nothing.md)
- [One rule for passing, and one for a mark](540-one-rule-for-passing.md)
- [Cuts for every load](541-cuts-for-every-load.md)
- [A copy of the whole run finds the deadlocks that a watchdog averts](560-a-copy-of-the-whole-run.md)
- [A dead plane is not congestion](561-a-dead-plane-is-not-congestion.md)
- [Results without tables](512-results-without-tables.md)
- [Gaps: what an estimate does not show](530-gaps.md)
- [Order and timing in the fluid model's queues](531-order-and-timing-in-queues.md)
- [The cost of bit errors](532-the-cost-of-bit-errors.md)
- [Room for the tests](551-room-for-the-tests.md)
- [What the fixes after c35146c9 cost](552-what-the-fixes-cost.md)
- [What the fixes after c35146c9 left to check](553-left-to-check.md)
- [Making the figures of estimates right](600-making-estimates-right.md)
- [What a condensed run keeps so that its answers are exact](610-totals-of-losses.md)
- [Values and forks in the Python package](630-values-and-forks-in-python.md)
- [Counting a plug-in's instructions](631-counting-a-plug-ins-instructions.md)
- [Leads on Python and plug-ins](632-leads-on-python-and-plug-ins.md)
- [The leads and admitted limits of the servers](640-the-leads-and-admitted-limits-of-the-servers.md)
- [What a log determines](650-what-a-log-determines.md)
- [Turns and rounds only in large runs](601-shortcuts-only-in-large-runs.md)
- [Servers that fall behind shed handshakes and shrink their limits](660-overload.md)
- [What became of the queue's admitted faults](661-admitted-faults-of-the-queue.md)
- [Leads on the import and the export](620-leads-on-import-and-export.md)
- [Fuzzing again: the new readers held, and three forged run folders did not](670-fuzzing-again.md)
- [Leaving a cluster without a loss](700-leaving-a-cluster-without-a-loss.md)
- [When a run fits no worker, and whose run gives way](710-the-queues-rules.md)
- [What became of the leads on the queue](711-the-queues-leads.md)
- [Luck in marks](720-luck-in-marks.md)
- [The live fabric's leads and admitted limits](740-leads-and-limits-of-the-live-fabric.md)
- [Leads on files, exports and tiers](780-leads-on-files-and-exports.md)
- [The servers' admitted limits and leads, again](701-the-servers-admitted-limits-again.md)
- [Campaigns and leads of the estimates](721-campaigns-and-leads-of-the-estimates.md)
- [The leads and admitted limits of verdicts](730-the-leads-and-admitted-limits-of-verdicts.md)
- [Leads on the packet engine and its loads](750-leads-on-the-packet-engine.md)
- [Varied settings in Python's results](760-varied-settings-in-python.md)
- [Leads on the gate, on bills and on searches](770-leads-on-gates-and-bills.md)
- [Simultaneous saves, and an empty first server](704-simultaneous-saves-and-an-empty-first-server.md)
- [A trial of the live fabric's fixes](745-a-trial-of-the-live-fabrics-fixes.md)
- [Handing over, again](706-handing-over-again.md)
- [What is left of the estimates](800-what-is-left-of-the-estimates.md)
- [The cut that costs sixteen timeouts](810-the-cut-that-costs-sixteen-timeouts.md)
- [Two unfinished fixes of the live fabric](830-two-unfinished-fixes-of-the-live-fabric.md)
- [Doubting the origins of pauses in a condensed run](840-doubting-the-origins-of-pauses.md)
- [NSCC between links of different rates](910-nscc-between-links-of-different-rates.md)
- [A NAK for each overtaken packet](911-a-nak-for-each-overtaken-packet.md)
- [Two messages that were faster than their ideal time](912-two-messages-faster-than-ideal.md)
- [The tuner on two servers, and a latency for each protocol](920-the-tuner-and-a-latency-for-each-protocol.md)
- [Steps under telemetry](960-steps-under-telemetry.md)
- [The wait of feedback in a queue](961-the-wait-of-feedback.md)
- [Expected failures of the estimates](962-expected-failures-of-the-estimates.md)
- [Pause trees in bounded memory](980-pause-trees-in-bounded-memory.md)
- [Recording what set a pause off](981-recording-what-set-a-pause-off.md)
- [CI in 12 minutes: stages side by side, and a process for each test](900-ci-side-by-side.md)
- [The release build takes 24.5 CPU-minutes, and misses the goal of 15](901-the-release-builds-cpu-time.md)
- [One wording for figures, marks and differences](930-one-wording-for-figures-marks-and-differences.md)
- [A first start is an act of its own](940-a-first-start-is-an-act-of-its-own.md)
- [Servers without the token](941-servers-without-the-token.md)
- [TLS for the live fabric](950-tls-for-the-live-fabric.md)
- [Proof for a NIC that has never been used](951-proof-for-an-unused-nic.md)
- [Lags, and the senders at the receiver's leaf](970-lags.md)
- [The load of a port under PINT](971-the-load-of-a-port-under-pint.md)
- [Cycles of unasked grants](972-cycles-of-unasked-grants.md)
- [Drops that a window inherits](973-drops-that-a-window-inherits.md)
- [New contradicted estimates](974-new-contradicted-estimates.md)
