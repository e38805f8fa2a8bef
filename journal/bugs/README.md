# Bugs

One file for each bug: how it showed, its cause, the fix, the test that shows it, and what the fix cost.
A section "Review" describes the code as its reviewer found it. Each bug that a review showed with a script has a later file of its own, whose title begins with "Open:" if it is not fixed. The areas are model-labelled.

## The model: switches, NICs, schemes and loads

- [A separate storage network changed every collective](storage-network-changes-nccl-algorithm.md)
- [Striped writes began on only a few servers](striped-writes-start-on-fixed-servers.md)
- [With servers, background pairs never reached the network](background-pairs-never-reach-the-network.md)
- [Several spread jobs were in effect placed at random](spread-jobs-are-not-spread.md)
- [Hosts were drawn on top of those that a flow file lists](drawn-hosts-overlap-those-of-a-flow-file.md)
- [A replicated write exceeded its depth](replicated-write-exceeds-its-depth.md)
- [A full storage leaf cancelled the oversubscription of the other leaves](storage-leaf-cancels-oversubscription.md)
- [`dcqcn` gave NVIDIA's reaction only to a QP's first congestion](dcqcn-never-releases-its-rate-limiter.md)
- [Under flowlet routing, a slowed `hpcc` or `powertcp` QP never regained its rate](hpcc-rate-freezes-under-flowlet-routing.md)
- [With a long retransmission timeout, messages were never resent](long-timeout-never-resends.md)
- [A sender gave up on a receiver that had restarted and had answered it](receiver-crash-fails-messages-inside-the-retry-time.md)
- [A storm just after an XON kept a port paused beyond the bound](finished-run-overruns-the-pause-bound.md)
- [A cycle of pauses that would have ended by itself failed a scheme as a deadlock](false-deadlock-disqualifies-a-scheme.md)
- [Five schemes stopped adjusting their rates after a receiver restarted](schemes-freeze-after-a-receiver-restarts.md)
- [With dead planes, messages failed although a plane worked](dead-planes-fail-messages.md)
- [On a long link, a sender's back-off outlasted its time to give up](back-off-outlasts-the-time-to-give-up.md)
- [Most messages of a lossy incast to a slow receiver failed](lossy-incast-at-a-slow-receiver-fails-messages.md)
- [Messages between healthy hosts failed behind their own duplicates](healthy-hosts-fail-messages-behind-their-duplicates.md)
- [`rccc` without speculation avoided pauses only in a QP's first message](rccc-without-speculation-bursts-on-later-reads.md)
- [Sprayed messages beat their ideal time](sprayed-messages-beat-their-ideal-time.md)
- [While the watchdog broke deadlocks, a healthy host's messages failed](deadlocks-starve-a-healthy-sender.md)
- [Under the `drop` watchdog, hosts stayed paused beyond the bound in a finished run](drop-watchdog-does-not-keep-the-bound.md)
- [A collapsed collective was far from the time of its steps in a large domain](collapsed-ring-is-off-in-a-large-domain.md)
- [Clients' data at the priority of CNPs made other messages fail](data-at-the-cnp-priority-fails-messages.md)
- [Go-back-N failed messages at a slow receiver on a lossy priority](go-back-n-fails-messages-at-a-slow-lossy-receiver.md)
- [Messages failed behind a lossless queue that took seconds to drain](deep-queues-fail-messages-without-a-fault.md)
- [A cycle of pauses that ended by itself was not reported](passing-cycle-is-not-reported.md)
- [A QP that failed over to a faster port kept the slower rate](failover-keeps-the-slower-line-rate.md)
- [Automatic headroom was too small under a coarse clock](coarse-clock-overflows-automatic-headroom.md)
- [Reads and writes stayed inside a scale-up domain, and nothing said so](reads-stay-in-a-scale-up-domain-unannounced.md)
- [A GOAL schedule with many outstanding receives seemed to hang](many-outstanding-receives-hang-a-schedule.md)
- [Messages beat their ideal time where equal-cost paths differ in rate](messages-beat-their-ideal-time.md)
- [Packed background traffic stayed inside one server](packed-background-stays-in-one-server.md)
- [A longer time to give up made a sender give up sooner](longer-time-to-give-up-gives-up-sooner.md)
- [`rccc` flooded very fast or long links with unasked grants](rccc-floods-fast-links-with-unasked-grants.md)
- [Drawn reads on a rail-only fabric were refused on most seeds](rail-only-reads-are-refused-on-some-seeds.md)
- [The watchdog broke a deadlock by a release, and did not report it](release-breaks-a-deadlock-without-a-report.md)
- [A deadlock that closed just before a release was not reported](deadlock-that-closes-just-before-a-release-is-not-reported.md)
- [A load of a GPU without a NIC was refused on some seeds](load-of-a-gpu-without-a-nic-is-refused-on-some-seeds.md)
- [A load stayed in a scale-up domain on a later seed, without a warning](load-stays-in-a-domain-on-a-later-seed-without-a-warning.md)
- [A drawn load on several rails of a rail-only fabric was refused on some seeds](drawn-load-on-several-rails-is-refused-on-some-seeds.md)
- [A deadlock query ignored an XON that was still to be obeyed](deadlock-query-ignores-an-xon-on-its-way.md)
- [A cycle that a rising threshold ends was called a deadlock](cycle-that-a-rising-threshold-ends-is-called-a-deadlock.md)
- [A deadlock behind a queue's limit was not reported](deadlock-behind-a-queue-limit-is-not-reported.md)
- [A deadlock in a crowded pool was not reported if a host could take some of its ports' packets](deadlock-in-a-crowded-pool-is-not-reported.md)
- [A cycle that moving traffic keeps paused until it locks is not reported as a deadlock](deadlock-that-moving-traffic-holds-is-not-reported.md)
- [Last probes missed some deadlocks that a queue's limit or a crowded pool holds](last-probes-miss-some-deadlocks.md)
- [A cycle that may drain hid a deadlock that ran beside it](slow-cycle-hides-a-deadlock-beside-it.md)
- [A sprayed message between hosts with several links beat its ideal time](sprayed-message-between-hosts-with-several-links-beats-its-ideal-time.md)
- [A path with a fast first cable hid a quicker one, so a message beat its ideal time](path-with-a-fast-first-cable-hides-a-quicker-one.md)
- [`credit` and `rccc` gave a slow receiver with several links only a part of its rate](credit-gives-a-slow-receiver-with-two-links-half-its-rate.md)
- [A cycle that waits for a queue which moves once more, and then locks too, is not reported as a deadlock](locked-cycle-over-parallel-links-is-not-reported.md)
- [A Spectrum tier kept the Tomahawk's XON rule](a-spectrum-tier-keeps-the-tomahawks-xon-rule.md)
- [A sender ignored its pacer after its slow link recovered](burst-ignores-the-pacer-after-a-slow-link-recovers.md)
- [DeepSeek's context parallelism sent the size of its cache](deepseek-context-parallelism-sends-its-cache-size.md)
- [An interleaved stage summed all its gradients at the end](interleaved-stage-sums-all-its-gradients-at-the-end.md)
- [A slow link ended a healthy run as a deadlock](slow-link-ends-a-healthy-run-as-a-deadlock.md)
- [A finished run overran its pause bound on a slow link](slow-link-lets-a-finished-run-overrun-the-pause-bound.md)
- [A slow link let pauses expire, and the buffer overflowed](slow-link-lets-pauses-expire-and-the-buffer-overflow.md)
- [A slow NIC let its pauses expire, and its buffer overflowed](slow-nic-lets-pauses-expire-and-the-buffer-overflow.md)
- [The trimming threshold ignored a tier's cells](trimming-threshold-ignores-a-tiers-cells.md)
- [Uneven experts sent a token to one server more than once](uneven-experts-send-a-token-to-one-server-more-than-once.md)
- [The watchdog cut off a healthy switch on a slow link](watchdog-cuts-off-a-healthy-switch-on-a-slow-link.md)
- [A slow link at another time let a pause storm outlast the bound](slow-link-at-another-time-lets-a-pause-storm-outlast-the-bound.md)
- [A QP that was still sending never left a dead path](busy-queue-pair-never-leaves-a-dead-path.md)
- [A job on hosts with two leaves died when one leaf lost its uplinks](dual-homed-job-dies-beside-a-working-leaf.md)
- [An early release hid a deadlock from the gate](early-release-hides-a-deadlock-from-the-gate.md)
- [A NIC's headroom took cells that no switch had](nic-headroom-takes-cells-that-no-switch-has.md)
- [One dead port of eight tripled a transfer under Swift](one-dead-port-of-eight-triples-a-transfer-under-swift.md)
- [Swift stood still for minutes after its receiver froze](swift-stalls-for-minutes-after-a-receiver-freezes.md)
- [A full Tomahawk 6 has no room for the headroom of two priorities](tomahawk-6-has-no-room-for-its-headroom.md)
- [A message that only waited failed, if CNPs had the priority of its data](waiting-message-fails-if-cnps-share-its-priority.md)
- [A run that ended locked had no deadlock, if its senders gave up first](locked-run-has-no-deadlock-if-its-senders-give-up-first.md)
- [An imbalance that no routing can give was accepted](imbalance-that-no-routing-can-give-is-accepted.md)
- [`placement.csv` repeated the hosts of inference](placement-repeats-the-hosts-of-inference.md)
- [Tensor and context groups gathered too little](tensor-and-context-groups-gather-too-little.md)
- [Virtual stages gave some pipeline stages far more layers than others](virtual-stages-load-the-pipeline-unevenly.md)
- [The dropping watchdog let a stormed port's traffic in](dropping-watchdog-lets-a-stormed-ports-traffic-in.md)
- [`nscc` adapted quickly to delay alone where switches trim](nscc-adapts-to-delay-where-switches-trim.md)
- [`nscc` favoured senders with faster links](nscc-favours-senders-with-faster-links.md)
- [Two servers got a ring where NCCL takes a tree](two-servers-never-get-nccls-tree.md)
- [A small worker ended an attempt that it had not joined](follower-ends-an-attempt-before-it-has-joined.md)
- [Under `credit` and `rccc`, a reply moved the grants of another QP](a-reply-moves-the-grants-of-another-qp.md)
- [Incasts whose receiver and senders were both drawn from all hosts were refused](incasts-among-all-hosts-are-refused.md)
- [Under CBFC, a fabric that was mostly paused had no pause frames](credits-pause-a-port-without-a-pause-frame.md)
- [A `slow_sender` that never began changed a run that sprays](a-slow-sender-that-never-begins-changes-a-sprayed-run.md)
- [Under CBFC, waits after small frames did not count as time paused](cbfc-does-not-count-waits-after-small-frames.md)
- [Under CBFC, a wait for lost credits was called a deadlock](cbfc-wait-for-lost-credits-is-called-a-deadlock.md)
- [`doca-rtt` collapsed in silence once `max_rtt` was raised](doca-rtt-collapses-in-silence-once-max-rtt-is-raised.md)
- [The dropping watchdog discarded what a Spectrum forwards](dropping-watchdog-discards-what-a-spectrum-forwards.md)
- [A finished run under CBFC overran the bound on pauses](finished-cbfc-run-overruns-the-pause-bound.md)
- [The forwarding watchdog still paused its peer](forwarding-watchdog-still-pauses-its-peer.md)
- [A GOAL schedule computed on a crashed or frozen host](goal-schedule-computes-on-a-crashed-or-frozen-host.md)
- [Grants ignored the fault `slow_receiver`](grants-ignore-the-fault-slow-receiver.md)
- [A later fault of a host crashed the test of deadlocks](later-fault-of-a-host-crashes-the-test-of-deadlocks.md)
- [A NIC's credits followed the cells of no switch](nic-credits-follow-the-cells-of-no-switch.md)
- [A NIC cut its switch off under SONiC's watchdog](nic-cuts-its-switch-off-under-sonics-watchdog.md)
- [Slowdown left out the PCIe rate](slowdown-leaves-out-the-pcie-rate.md)
- [Swift took hundreds of times too long at a slow receiver](swift-takes-hundreds-of-times-too-long-at-a-slow-receiver.md)
- [The tuner counted one step for a broadcast between servers](tuner-counts-one-step-for-a-broadcast.md)
- [`until` called a run with every message acknowledged incomplete](until-calls-a-run-with-every-message-acknowledged-incomplete.md)
- [The watchdog made the deadlock that failed the scheme](watchdog-makes-the-deadlock-that-fails-the-scheme.md)
- [`doca-rtt` was said to collapse for a slow host that received nothing](doca-rtt-is-said-to-collapse-for-a-slow-host-that-receives-nothing.md)
- [`doca-rtt` still collapsed in silence if `nic.base_rtt` was set](doca-rtt-still-collapses-in-silence-if-base-rtt-is-set.md)
- [A host that was lost for good skipped its computation, and its job succeeded](host-that-is-lost-for-good-skips-its-computation-and-the-job-succeeds.md)
- [Small faults used up the test of cycles, and turned a pass into `unsure`](small-faults-use-up-the-test-of-cycles-and-turn-a-pass-into-unsure.md)
- [`until` let a schedule compute on, and called the run finished](until-lets-a-schedule-compute-on-and-calls-it-finished.md)
- [Reads refused one list of hosts for both servers and clients](reads-refuse-one-list-for-servers-and-clients.md)

## The packet engine, commands and run folders

- [One flipped bit in a table changed the verdict, and `check` passed](flipped-bit-changes-the-verdict.md)
- [`check` passed runs that had lost a table or their summary](check-passes-runs-that-lack-files.md)
- [`check` passed a long run whose tables could not be read](check-passes-unreadable-tables-of-a-long-run.md)
- [`config export` overwrote the user's own files](export-overwrites-the-users-files.md)
- [A power loss left the verdict and exported files empty](power-loss-leaves-the-verdict-empty.md)
- [`config export` left files cut short on a full disk](export-leaves-cut-files-on-a-full-disk.md)
- [`run --resume` wrote and deleted outside a run folder, through links](resuming-a-received-run-writes-and-deletes-outside-it.md)
- [Nested TOML overflowed the stack](nested-toml-overflows-the-stack.md)
- [A `--resume` that was refused still began runs](refused-resume-leaves-its-runs-in-the-folder.md)
- [A killed run with a flow file could not be resumed from its folder](killed-run-with-a-flow-file-cannot-be-resumed.md)
- [`check` said "kept" of records that were thrown away](check-says-kept-of-discarded-records.md)
- [`--processes` let another build simulate the nodes](processes-run-another-build-unnoticed.md)
- [On 64 cores, `run` and `sweep` ran out of open files](many-cores-run-out-of-open-files.md)
- [`validate` overflowed its stack on one or two cores](validate-overflows-its-stack-on-two-cores.md)
- [A long job that ended early took memory without bound](deadlocked-long-job-takes-memory-without-bound.md)
- [A run that stopped early listed delivered messages twice](incomplete-run-lists-delivered-messages-twice.md)
- [`check` blamed drops that came just after a storm or a freeze](check-blames-drops-just-after-a-hang.md)
- [A live NIC panicked once its journal's snapshot reached 4 GiB](journal-of-4-gib-panics.md)
- [`--processes` killed healthy processes that were busy](busy-processes-are-taken-for-dead.md)
- [With `--processes`, SIGTERM took no checkpoint if a step was long](sigterm-takes-no-checkpoint-with-processes.md)
- [`run` panicked when it could not start a thread](thread-limit-makes-run-panic.md)
- [A command went on measuring long after SIGTERM](sigterm-waits-for-a-long-report.md)
- [A run's resolved scenario had another storage network, or was refused](resolved-scenario-has-another-storage-network.md)
- [`check` called a kept bound broken if frames were smaller than Ethernet allows](check-joins-pauses-that-a-small-frame-parts.md)
- [A run that ended early left out the legs that relays had yet to send](early-stop-omits-relayed-legs.md)
- [A forged table could claim any number of rows, or gigabytes for a page](forged-table-claims-gigabytes.md)
- [A link between the output folder and a run was followed](link-above-a-run-is-followed.md)
- [An edited report in an earlier build's folder was replaced](edited-report-without-a-receipt-is-replaced.md)
- [A command that was killed left an earlier command's reports](killed-command-leaves-stale-reports.md)
- [One signal did not always end a command](signal-has-no-time-limit.md)
- [A process that got little CPU time was taken for spinning](starved-process-is-taken-for-spinning.md)
- [The library's cancellation waited for measuring](cancellation-waits-for-measuring.md)
- [An interrupted export left a hidden file](interrupted-export-leaves-a-hidden-file.md)
- [A run whose own checkpoints filled the disk could never be resumed there](own-checkpoints-keep-a-run-from-resuming.md)
- [A large run obeyed a signal only at the end of its epoch](large-run-stops-only-after-its-epoch.md)
- [A run that was resuming obeyed no signal until it had read its whole checkpoint](signal-waits-for-a-checkpoints-log.md)
- [`check` called a sound run broken as it ended or was resumed](check-blames-a-run-that-is-being-written.md)
- [`check` called a sound run broken when it ran out of file descriptors](check-blames-a-run-for-lack-of-file-descriptors.md)
- [`run` passed over an earlier run that it could not list](run-passes-over-a-scheme-folder-that-it-cannot-list.md)
- [`check` called a sound run broken when a read failed](check-blames-a-run-for-a-failed-read.md)
- [Commands that added seeds to one folder at once failed with "cannot write"](commands-that-share-a-folder-fail-with-cannot-write.md)
- [`check` called a sound run broken after a failed `stat`](check-calls-a-run-broken-after-a-failed-stat.md)
- [The interval between samples of queues changed a frozen run's digest](queue-interval-changes-a-frozen-runs-digest.md)
- [Another user's private receipts stopped `report` and `run --resume`](another-users-private-receipts-stop-resume-and-report.md)
- [`--until` changed the digest of a run that ended sooner](until-changes-the-digest-of-a-run-that-ended-sooner.md)
- [`--until` did not count a job's later iterations](until-does-not-count-a-jobs-later-iterations.md)
- [`--until` did not count the legs of relays](until-does-not-count-the-legs-of-relays.md)
- [A user's file in a run folder dropped that seed from the verdict](a-users-file-in-a-run-folder-drops-that-seed-from-the-verdict.md)
- [`--resume` deleted a user's folder called `checkpoints`](resume-deletes-a-users-folder-called-checkpoints.md)
- [A user's `summary.json` hid every run below it](a-users-summary-json-hides-every-run-below-it.md)
- [A stopped job's metrics lost messages that had no rows](stopped-jobs-metrics-lose-messages-without-rows.md)
- [Repeating the command discarded the checkpoints](repeating-the-command-discards-the-checkpoints.md)
- [Runs still removed a user's files that looked like their own](runs-still-remove-a-users-files-that-look-like-their-own.md)
- [A sweep deleted a user's files by their names](sweep-deletes-a-users-files-by-their-names-when-it-redoes-a-run.md)
- [Suggested commands did not quote their paths](suggested-commands-do-not-quote-their-paths.md)
- [A condensed run cleared incasts that had dropped packets](condensed-run-clears-incasts-that-dropped-packets.md)
- [A condensed run lost the slowdown of traffic that had failed](condensed-run-loses-the-slowdown-of-traffic-that-failed.md)
- [A condensed run overstated the time paused](condensed-run-overstates-the-time-paused.md)
- [A condensed run understated the time paused after a fault](condensed-run-understates-the-time-paused-after-a-fault.md)
- [The counters of a condensed run missed most drops](counters-of-a-condensed-run-miss-most-drops.md)
- [An earlier run that froze repeated with another digest](earlier-run-that-froze-repeats-with-another-digest.md)
- [An earlier run's scenario repeated as another run](earlier-runs-scenario-repeats-as-another-run.md)
- [`explain` undercounted the drops of a condensed run](explain-undercounts-drops-in-a-condensed-run.md)
- [The export of an interrupted condensed run silently lacked rows](export-of-an-interrupted-condensed-run-silently-lacks-rows.md)
- [A job that failed took ten times its estimate of memory](failed-job-takes-ten-times-its-estimate-of-memory.md)
- [An oversized file in a run folder was read whole](oversized-file-in-a-run-folder-is-read-whole.md)
- [A run that passed the check of its memory aborted under `ulimit -v`](run-aborts-under-a-limit-on-its-address-space.md)
- [`run` ignored the memory limit of a Slurm job](run-ignores-the-memory-limit-of-a-slurm-job.md)
- [`--until` missed messages just after a failure](until-misses-messages-just-after-a-failure.md)
- [An earlier run with three decimals between tabs could not be repeated](earlier-run-with-three-decimals-between-tabs-cannot-be-repeated.md)
- [A deadlock on a link that the tables lack made `explain` panic](deadlock-on-an-unknown-link-panics.md)
- [A recorded fault on a node that the scenario lacks made `report` panic](fault-outside-the-scenario-panics.md)
- [A message from a host that does not exist made the explanation of a miss panic](message-from-no-host-panics.md)
- [A condensed run cleared an incast that caused a pause](condensed-run-clears-an-incast-that-caused-a-pause.md)
- [`describe` left out the messages to a checkpoint's relays](describe-leaves-out-the-legs-to-relays.md)
- [Killed sampled runs left folders in `$TMPDIR` for good](killed-runs-leave-their-scratch-folders.md)
- [A sprayed run that fitted was refused for its memory](sprayed-run-that-fits-is-refused-for-memory.md)
- [An earlier run of NSCC with trimming repeated as another run](earlier-nscc-run-repeats-without-its-trigger.md)
- [Runs that waited for memory kept their cores](runs-that-wait-for-memory-keep-their-cores.md)
- [A window from the start kept every message inside a domain](a-window-from-the-start-takes-fifty-times-the-memory.md)
- [A condensed run with a QP for each message kept a kilobyte for each slice](condensed-run-keeps-a-kilobyte-for-every-slice-under-per-message-qps.md)
- [Three exports held every row in memory](export-of-hpcc-fct-holds-every-message-and-aborts.md)
- [The export of nccl-tests took quadratic time in a job's iterations](export-of-nccl-tests-takes-quadratic-time-in-a-jobs-iterations.md)
- [A run that delivered over 36 PB could not be read](finished-run-of-over-36-petabytes-cannot-be-read.md)
- [A long scenario made its own run unreadable](large-scenario-makes-its-own-run-unreadable.md)
- [A run with many reads was aborted in its report](many-reads-take-four-times-the-memory-that-was-checked.md)
- [The report took quadratic time in the reads that overlap](overlapping-reads-take-quadratic-time.md)
- [The simulation took quadratic time in the writes under way](overlapping-writes-take-quadratic-time.md)
- [Reads that started together passed the check of memory, and aborted the run](reads-that-wait-in-nics-take-memory-that-nobody-counts.md)
- [A run with millions of messages was refused, though it fitted](run-with-many-messages-is-refused-though-it-fits.md)
- [A sampled run on a large fabric took five times its estimate](sampled-run-on-a-large-fabric-takes-five-times-its-estimate.md)
- [A report ignored `FABRIC_BENCH_MEMORY`](sampled-run-that-goes-on-with-packets-overruns-the-memory-setting.md)
- [A run with `until` was refused for the memory of its whole load](short-run-with-until-is-refused-for-the-memory-of-the-whole-load.md)
- [A run that was stopped near the limit on memory was ended by its own checkpoint](run-stopped-for-memory-is-ended-by-its-own-checkpoint.md)

## The fluid and sampled engines

- [Intervals of gaps reached impossible figures](intervals-of-gaps-reach-impossible-figures.md)
- [Any fault froze the paused NICs of the fluid model](any-fault-freezes-paused-nics-in-the-fluid-model.md)
- [Estimates called a fabric standard that needs the lossless watchdog](estimates-call-a-fabric-standard-that-needs-the-lossless-watchdog.md)
- [Estimates charged a whole timeout for a short outage](estimates-charge-a-whole-timeout-for-a-short-outage.md)
- [Estimates delivered small reads faster than the link](estimates-deliver-small-reads-faster-than-the-link.md)
- [Estimates failed every message of a QP at once](estimates-fail-every-message-of-a-queue-pair-at-once.md)
- [Estimates found a working plane after one timeout](estimates-find-a-working-plane-after-one-timeout.md)
- [Estimates gave NCCL a ninth try](estimates-give-nccl-a-ninth-try.md)
- [Estimates ignored `nic.entropy_values`](estimates-ignore-entropy-values.md)
- [Estimates ignored `routing.flowlet_entries`](estimates-ignore-flowlet-entries.md)
- [Estimates ignored `nic.repace`](estimates-ignore-nic-repace.md)
- [Estimates ignored the priority of CNPs](estimates-ignore-the-priority-of-cnps.md)
- [Estimates kept what a crashed receiver had lost](estimates-keep-what-a-crashed-receiver-has-lost.md)
- [Estimates lost the start of collectives if receivers learn at the ACK](estimates-lose-the-start-of-collectives-if-receivers-learn-at-ack.md)
- [Estimates missed the reordering of flowlets](estimates-miss-the-reordering-of-flowlets.md)
- [The export of a fluid run left out messages in silence](export-of-a-fluid-run-leaves-out-messages-in-silence.md)
- [A chain of small messages took a step for each hop in the fluid model](fluid-chain-of-small-messages-takes-a-step-for-each-hop.md)
- [The fluid engine called `on_sent` once for many packets](fluid-engine-calls-on-sent-once-for-many-packets.md)
- [The fluid engine never called a plug-in's `on_ack`](fluid-engine-never-calls-a-plug-ins-on-ack.md)
- [The fluid engine stalled under a plug-in's very large window](fluid-engine-stalls-under-a-plug-ins-very-large-window.md)
- [The fluid engine passed a peak buffer that was 26 times too low](fluid-gate-passes-a-peak-buffer-26-times-too-low.md)
- [HPCC slowed down in the fluid model whenever a flowlet moved](fluid-hpcc-slows-down-whenever-a-flowlet-moves.md)
- [A fluid interval missed the packets on a lossy fabric](fluid-interval-misses-packets-on-a-lossy-fabric.md)
- [The fluid model had no tail loss probe](fluid-model-has-no-tail-loss-probe.md)
- [Pauses crossed a long cable at once in the fluid model](fluid-pauses-cross-a-long-cable-at-once.md)
- [Fluid pauses kept the bound of a watchdog that is off](fluid-pauses-keep-the-bound-of-a-watchdog-that-is-off.md)
- [A ring across two sites was five times too fast in the fluid model](fluid-ring-across-two-sites-is-five-times-too-fast.md)
- [A fluid run never ended under go-back-N](fluid-run-never-ends-under-go-back-n.md)
- [A fluid run passed a flap that costs a timeout](fluid-run-passes-a-flap-that-costs-a-timeout.md)
- [A slow receiver starved the lower priority in the fluid model](fluid-slow-receiver-starves-the-lower-priority.md)
- [The interval of an iteration took its checkpoint for computation](interval-of-an-iteration-takes-its-checkpoint-for-computation.md)
- [A sampled interval left out loads that had no window](sampled-interval-leaves-out-loads-that-had-no-window.md)
- [A sampled interval missed every packet run](sampled-interval-misses-every-packet-run.md)
- [A sampled peak buffer missed queues that fill together](sampled-peak-buffer-misses-queues-that-fill-together.md)
- [A sampled run panicked if its seed drew no message](sampled-run-panics-if-its-seed-draws-no-message.md)
- [A sampled run panicked on reads to a GPU without a NIC](sampled-run-panics-on-reads-to-a-gpu-without-a-nic.md)
- [A sampled run passed a flap that costs a timeout](sampled-run-passes-a-flap-that-costs-a-timeout.md)
- [A sampled run passed a time limit although its windows overflowed](sampled-run-passes-a-time-limit-though-its-windows-overflow.md)
- [A sampled run passed `drops = "none"` although its messages failed](sampled-run-passes-no-drops-although-its-messages-fail.md)
- [A sampled run passed `overflow = "none"` although packets are dropped](sampled-run-passes-no-overflow-although-packets-are-dropped.md)
- [A sampled run passed the shipped deadlock](sampled-run-passes-the-shipped-deadlock.md)
- [A sampled run underpriced flaps of uplinks](sampled-run-underprices-flaps-of-uplinks.md)
- [Sampled trims were inflated once their table was thinned](sampled-trims-are-inflated-once-their-table-is-thinned.md)
- [Sampled windows invented queues in an all-to-all](sampled-windows-invent-queues-in-an-all-to-all.md)
- [A slow link was invisible under adaptive routing](slow-link-is-invisible-under-adaptive-routing.md)
- [Slow reconvergence got a sure pass from the estimates](slow-reconvergence-gets-a-sure-pass-from-estimates.md)
- [Sprayed estimates used spines that cannot reach the receiver](sprayed-estimates-use-spines-that-cannot-reach-the-receiver.md)
- [A stopped fluid run counted several slices under way as one](stopped-fluid-run-counts-several-slices-under-way-as-one.md)
- [The counters of an estimate said that no CNP was sent](counters-of-an-estimate-say-that-no-cnp-was-sent.md)
- [Each window of a sampled run counted the same later deadlock](each-window-counts-the-same-later-deadlock.md)
- [Estimates ignored the size of grants](estimates-ignore-the-size-of-grants.md)
- [Estimates ignored the weight of grants](estimates-ignore-the-weight-of-grants.md)
- [Estimates kept the low end of a peak after flaps](estimates-keep-the-low-end-of-a-peak-after-flaps.md)
- [Estimates let a message overtake the frame on the wire](estimates-let-a-message-overtake-the-frame-on-the-wire.md)
- [Estimates missed ACKs that strict data starves](estimates-miss-acks-that-strict-data-starves.md)
- [Estimates surely failed a tree beside a checkpoint](estimates-surely-fail-a-tree-beside-a-checkpoint.md)
- [Estimates surely failed collectives with slow receivers](estimates-surely-fail-collectives-with-slow-receivers.md)
- [The fluid model rounded short slowdowns of a link to steps](fluid-model-rounds-short-slowdowns-of-a-link-to-steps.md)
- [The fluid model's releases inflated the peak queue](fluid-watchdog-releases-inflate-the-peak-queue.md)
- [A sampled run was sure of drops that packets do not have](sampled-run-is-sure-of-drops-that-packets-do-not-have.md)
- [Sprayed estimates missed the longest path](sprayed-estimates-miss-the-longest-path.md)
- [A very large sampled run could give a wrong pass or fail](long-steps-contradict-packets.md)
- [Estimates began a collective with its first sender](estimates-begin-a-collective-with-its-first-sender.md)
- [DCQCN lost bytes from its counter in the fluid engine](fluid-dcqcn-loses-bytes-from-its-counter.md)
- [Sampled figures left out the timeouts and drops that their packets found](sampled-figures-leave-out-what-their-packets-found.md)
- [A short message waited for the round of a long one](short-message-waits-for-a-fluid-round.md)
- [The mere start of a fault disturbed a fluid run](start-of-a-fault-disturbs-a-fluid-run.md)
- [Windows lacked the last CNPs of idle QPs](windows-lack-the-last-cnps-of-idle-qps.md)
- [Estimates passed a scheme that deadlocks](estimates-pass-a-scheme-that-deadlocks.md)
- [Estimates passed a slowdown that `two-sites` fails](estimates-pass-a-slowdown-that-two-sites-fails.md)
- [The fluid model's credit starved the end of a message](fluid-credit-starves-the-end-of-a-message.md)
- [The fluid engine refused `random_faults` only after some runs](fluid-engine-refuses-random-faults-only-after-some-runs.md)
- [A gap of a job's traffic missed the job's own tag](gap-of-a-jobs-traffic-misses-the-jobs-own-tag.md)
- [The last delivery of a read got the interval of a collective](last-delivery-of-a-read-gets-the-interval-of-a-collective.md)
- [Any number of flaps counted as slowing two collectives](many-flaps-count-as-slowing-two-collectives.md)
- [A sampled run was sure of half the tail of repeated reads under HPCC](sampled-run-halves-the-tail-of-repeated-reads-under-hpcc.md)
- [A solo vouched for a read that a job slows](solo-vouches-for-a-read-that-a-job-slows.md)
- [Estimates surely failed a ring across a slow link](estimates-surely-fail-a-ring-across-a-slow-link.md)
- [Estimates charged a timeout to a QP that sends again by itself](estimates-charge-a-timeout-to-a-qp-that-sends-again.md)
- [Estimates were sure although `nic.base_rtt` was under a step](estimates-ignore-a-base-rtt-under-a-step.md)
- [Estimates passed a job that starves at a queue that trims](estimates-pass-a-job-that-starves-at-a-queue-that-trims.md)
- [Estimates passed a read that meets a checkpoint](estimates-pass-a-read-that-meets-a-checkpoint.md)
- [Estimates passed a throughput behind a strict priority](estimates-pass-a-throughput-behind-a-strict-priority.md)
- [Estimates surely failed a small incast under DCQCN](estimates-surely-fail-a-small-incast-under-dcqcn.md)
- [The fluid model's RCCC went on speculating after it had heard from the receiver](fluid-rccc-speculates-after-it-has-heard-from-the-receiver.md)
- [A fluid run surely failed repeated reads under `dcqcn-paper`](fluid-run-surely-fails-repeated-reads-under-dcqcn-paper.md)
- [A fluid run surely failed the time paused under RCCC](fluid-run-surely-fails-the-time-paused-under-rccc.md)
- [The interval of a stalled bandwidth ended too high](interval-of-a-stalled-bandwidth-ends-too-high.md)
- [The reruns of a sampled run had other windows](reruns-of-a-sampled-run-have-other-windows.md)
- [A far slower read was taken to test a sampled median](sampled-median-is-tested-by-a-far-slower-read.md)
- [A sampled read missed a pause that packets meet](sampled-read-misses-a-pause-that-packets-meet.md)
- [A sampled run bounded the time paused by parts of a collective](sampled-run-bounds-the-time-paused-by-parts-of-a-collective.md)
- [A sampled run ignored a window that had held all of it](sampled-run-ignores-a-window-that-held-its-whole-job.md)
- [A sampled run ignored the queues that only its windows had](sampled-run-ignores-queues-that-only-its-windows-had.md)
- [A sampled run surely failed credit with a QP for each message](sampled-run-surely-fails-credit-with-a-qp-for-each-message.md)
- [A sampled run surely passed a broadcast under `dcqcn-paper`](sampled-run-surely-passes-a-broadcast-under-dcqcn-paper.md)
- [A sampled run surely passed background traffic under `dcqcn-paper`](sampled-run-surely-passes-background-traffic-under-dcqcn-paper.md)
- [A sampled run that broke an invariant still gave figures](sampled-run-that-breaks-an-invariant-still-gives-figures.md)
- [A sampled run with `until` wrote a summary that it could not read](sampled-run-with-until-writes-a-summary-that-it-cannot-read.md)
- [Estimates bounded a pause that can last as long as a whole queue](estimates-bound-a-pause-that-lasts-a-whole-queue.md)
- [The interval of a job's slowdown had a false lower end](interval-of-a-jobs-slowdown-has-a-false-lower-end.md)
- [Estimates surely failed a checkpoint beside reads](estimates-surely-fail-a-checkpoint-beside-reads.md)
- [Estimates surely passed the p99 of 100 reads beside pauses](estimates-surely-pass-the-p99-of-100-reads-beside-pauses.md)
- [Estimates surely failed a small collective after an incast](estimates-surely-fail-a-collective-after-an-incast.md)
- [Estimates surely passed a job under HPCC](estimates-surely-pass-a-job-under-hpcc.md)
- [Under `credit`, a sampled run waited for a timeout after a short isolation](sampled-credit-waits-for-a-timeout-after-a-short-isolation.md)
- [Estimates surely passed repeated incasts under HPCC and PINT](estimates-surely-pass-repeated-incasts-under-telemetry.md)
- [Estimates surely passed the peak buffer of an all-to-all under RCCC](estimates-surely-pass-the-buffer-of-an-all-to-all-under-rccc.md)
- [A sampled run surely failed `overflow`, and packets dropped nothing](sampled-run-surely-fails-overflow-that-packets-lack.md)
- [A sampled run surely failed a broadcast under `credit`](estimates-surely-fail-a-broadcast-under-credit.md)
- [Estimates surely failed messages that are shorter than a step](estimates-surely-fail-messages-that-are-shorter-than-a-step.md)
- [Estimates surely passed a small read that waited behind a long message](estimates-surely-pass-a-read-behind-a-long-message.md)
- [A fluid run surely failed a small ring under RCCC](fluid-run-surely-fails-a-small-ring-under-rccc.md)
- [A fluid run surely passed a job that shares its QPs](fluid-run-surely-passes-a-job-that-shares-its-qps.md)
- [A sampled run took the time paused of a part of a read for that of the whole](sampled-run-takes-a-part-of-a-read-for-the-whole.md)
- [The estimate of a run's time ignored `until`](estimates-ignore-until.md)
- [A sampled run said that a sound fabric had delivered out of order](windows-report-messages-out-of-turn.md)
- [A sampled run surely passed a small read beside background traffic under DCTCP](sampled-run-surely-passes-a-small-read-under-dctcp.md)
- [An estimate priced an unlikely timeout at nothing](an-estimate-prices-an-unlikely-timeout-at-nothing.md)
- [A sampled run surely failed a share of time paused that packets meet](sampled-run-surely-fails-a-share-of-time-paused.md)
- [The fluid model dropped an RTT probe while another was under way](fluid-model-forgets-overdue-rtt-probes.md)
- [All-to-alls back to back got the narrow intervals of halls](back-to-back-collectives-get-the-widths-of-halls.md)
- [Estimates gave sure and wrong marks with slow receivers](estimates-misjudge-slow-receivers.md)
- [A fluid run surely failed a read tail that packets meet under HPCC](fluid-run-surely-fails-a-read-tail-under-hpcc.md)
- [Full coverage surely passed "no overflow" where packets overflow](full-coverage-misses-an-overflow-after-a-drift.md)
- [Estimates surely passed a job's median slowdown that packets missed](estimates-miss-the-slowdown-of-short-slices.md)
- [Full coverage kept a timeout that only the fluid model had](full-coverage-keeps-a-timeout-of-the-fluid-model.md)
- [Full coverage left out the luck of marks and of losses](full-coverage-leaves-out-luck.md)
- [Full coverage surely failed a ring that meets incasts, and that packets pass](full-coverage-underrates-a-ring-that-meets-incasts.md)
- [Stored estimates of the earlier model got sure marks](stored-estimates-of-the-earlier-model-get-sure-marks.md)
- [Spans that are shorter than a pause surely passed a limit on the longest pause](short-spans-underrate-the-longest-pause.md)
- [Windows closed the gap of a slow uplink that was a bottleneck](windows-answer-for-a-slow-uplink.md)
- [An estimate surely passed a peak queue under `doca-rtt`](peaks-under-rtt-probes.md)
- [A ring starved an all-to-all on the QPs that they share](ring-starves-an-all-to-all-on-shared-qps.md)
- [A sampled run surely passed `overflow = "none"`, although trimmed headers overflowed the switch](trimmed-headers-overflow-unseen.md)
- [A collision that only the fluid model had got a sure mark](a-collision-that-only-the-fluid-model-has-gets-a-sure-mark.md)
- [A read that a window cut off became the slowest](a-read-that-a-window-cuts-off-becomes-the-slowest.md)
- [Bytes behind a trimming queue outran later links](bytes-behind-a-trimming-queue-outrun-later-links.md)
- [Condensing changed a fluid run under the `ideal` schedule](condensing-changes-a-fluid-run-under-the-ideal-schedule.md)
- [Estimates missed how far reads slow an all-to-all](estimates-miss-how-far-reads-slow-an-all-to-all.md)
- [Estimates passed a read tail where NSCC starves some servers](estimates-pass-a-read-tail-where-nscc-starves-some-servers.md)
- [Estimates passed a share of time paused despite their own gaps](estimates-pass-a-share-of-time-paused-despite-their-own-gaps.md)
- [A failing plug-in crashed a sampled run](failing-plug-in-crashes-a-sampled-run.md)
- [Adaptive flowlets all took the same port in the fluid model](fluid-adaptive-flowlets-all-take-the-same-port.md)
- [The fluid model gave a plug-in all packets of a step at one instant](fluid-gives-a-plug-in-all-packets-of-a-step-at-one-instant.md)
- [The fluid model slows short all-to-alls beside a job under HPCC](fluid-hpcc-slows-short-all-to-alls-beside-a-job.md)
- [The fluid model sent one of a plug-in's probes in each step](fluid-sends-one-of-a-plug-ins-probes-in-each-step.md)
- [The fluid model slows reads from a server on the client's leaf](fluid-slows-reads-from-a-server-on-the-same-leaf.md)
- [The fluid model took bytes from 2²⁶ steps ago for new ones](fluid-step-numbers-wrap-after-335-seconds.md)
- [Full coverage delivered reads at the hand-over](full-coverage-delivers-reads-at-the-hand-over.md)
- [Full coverage kept a timeout that only the fluid model had](full-coverage-keeps-a-timeout-that-only-the-fluid-model-has.md)
- [Full coverage left its first span until last](full-coverage-leaves-its-first-span-until-last.md)
- [Full coverage said that no sender backed off](full-coverage-says-that-no-sender-backed-off.md)
- [A large sampled run with packets misjudged its incasts](large-sampled-run-with-packets-misjudges-incasts.md)
- [Loads that shared a tag borrowed the width of halls](loads-that-share-a-tag-borrow-the-width-of-halls.md)
- [A plug-in that cut its window got no allowance for luck](plug-in-that-cuts-its-window-gets-no-allowance-for-luck.md)
- [A sampled median without packets was sure to 1%](sampled-median-without-packets-is-sure-to-one-percent.md)
- [A sampled run passed an overflow that trimmed headers cause](sampled-run-passes-overflow-that-trimmed-headers-cause.md)
- [A sampled run showed all done for most of its time](sampled-run-shows-all-done-for-most-of-its-time.md)
- [Sampled runs without a spare core slowed down tenfold](sampled-runs-without-a-spare-core-slow-down-tenfold.md)
- [The slowest token got the width of the mean token](slowest-token-gets-the-width-of-the-mean-token.md)
- [The widths of halls ignored the scheme's parameters](widths-of-halls-ignore-the-schemes-parameters.md)
- [A sampled read time got a sure pass, however far its windows disagreed](sampled-read-gets-a-sure-pass-however-far-its-windows-disagree.md)
- [Estimates shared a NIC by bytes, so small messages never queued](estimates-share-a-nic-by-bytes-so-small-messages-never-queue.md), which is open again
- [Under NSCC, fluid reads beside an all-to-all were 25 times too slow, and surely failed](fluid-nscc-reads-on-the-qps-of-an-all-to-all-are-25-times-too-slow.md)
- [A span waited for a collective that was over](span-waits-for-a-collective-that-is-over.md)
- [A write whose blocks all awaited their ACKs counted as finished](write-whose-blocks-await-their-acks-counts-as-finished.md)
- [The slowdowns of reads allowed for no backlog](slowdowns-of-reads-allow-for-no-backlog.md)

## Metrics, verdicts, causes and pages

- [Runs of another build shared a verdict](runs-of-another-build-share-a-verdict.md)
- [`serve` said that a cancelled comparison had ended](serve-calls-a-cancelled-comparison-ended.md)
- ["No overflow" rested on a queue limit that no real switch has](no-overflow-rests-on-a-limit-no-switch-has.md)
- [Runs on different servers or storage shared a verdict](runs-on-different-servers-share-a-verdict.md)
- [`report` judged by an earlier run's requirements](report-judges-by-old-requirements.md)
- [A scheme won because it lacked the hard seed](scheme-that-missed-the-hard-seed-wins-the-verdict.md)
- [With equal figures, the best scheme followed the order given](best-scheme-follows-the-order-given.md)
- [A load that never ran passed a limit on its time paused](job-that-never-ran-passes-and-is-chosen.md)
- [A rerouted load counted as never paused](rerouted-load-counts-as-never-paused.md)
- ["The best possible" was beaten](best-possible-is-beaten.md)
- [Loss probes were called standard hardware](loss-probes-called-standard-hardware.md)
- ["Tested" gave the loser's buffer](tested-line-gives-the-losers-buffer.md)
- [Oversubscription was understated](oversubscription-is-understated.md)
- [The first page hid the bad seed](first-page-hides-the-bad-seed.md)
- [The seed was falsely said to change nothing](seed-falsely-said-to-change-nothing.md)
- [One lost read chose the slower scheme](one-lost-read-chooses-the-slower-scheme.md)
- [A requirement under a job's tag always failed](requirement-on-a-job-always-fails.md)
- [An incast of writes was not judged](write-incast-is-not-judged.md)
- [Paused incasts were said to need no pause](paused-incasts-said-to-need-no-pause.md)
- [A fault that was long past was named as the cause](long-past-fault-named-as-cause.md)
- [Messages that had long failed were blamed for a later incast](long-failed-messages-are-blamed-for-a-later-incast.md)
- [The scheme was blamed for paused ACKs](scheme-is-blamed-for-paused-acks.md)
- [The line rate was blamed for path collisions](line-rate-is-blamed-for-path-collisions.md)
- [The scheme was blamed for other traffic](scheme-is-blamed-for-other-traffic.md)
- [Unrelated flows turned the victims' share into a pass](unrelated-flows-turn-victim-share-into-a-pass.md)
- [One tiny flow turned failed requirements into passes](one-tiny-flow-turns-failed-requirements-into-passes.md)
- [`oversubscription` was rounded without a word](oversubscription-is-rounded-without-a-word.md)
- [The interval between samples of queues changed the `incast` table](queue-interval-changes-the-incast-table.md)
- [Of schemes that all lost messages, the one that lost more could rank first](scheme-that-lost-more-ranks-first.md)
- [A verdict was sure of a gap more often than its 95% allows](confidence-is-below-95-percent.md)
- [Without faults, time paused ignored that timeouts had moved a QP](paused-share-ignores-a-moved-qp.md)
- [A scheme was said to have had no chance on a QP that short messages kept busy](busy-qp-had-no-chance-to-act.md)
- [`serve` and the processes of a cluster panicked if a thread was refused](serve-panics-without-a-thread-for-requests.md)
- [Some missed requirements were given a wrong cause](wrong-causes-on-drawn-scenarios.md)
- [A few missed requirements are still given a wrong cause](scheme-is-blamed-for-a-collision-that-it-hides.md)
- [The reason why no scheme is recommended followed the wrong sentence](reason-for-no-recommendation-follows-the-wrong-sentence.md)
- [Limits on a job and on one of its parts excused the same losses twice](limits-on-a-job-and-its-part-excuse-losses-twice.md)
- [A job with the tag of another job's part had too few undelivered messages](job-with-the-tag-of-another-jobs-part-is-undercounted.md)
- [`serve` said that a comparison had ended of which only some runs had been fetched](serve-calls-a-partly-fetched-comparison-ended.md)
- [A scheme was blamed although the other schemes in its verdict did little better](scheme-is-blamed-although-no-other-does-much-better.md)
- [Line rate was blamed for the backlog that a fault had left](line-rate-is-blamed-for-the-backlog-of-a-fault.md)
- [The next command named a variant that the scenario no longer had](next-command-names-a-variant-that-the-scenario-no-longer-has.md)
- [A tiny checkpoint made a straggler the cause of an iteration time](tiny-checkpoint-makes-a-straggler-the-cause-of-iteration-time.md)
- [An earlier run on other settings decided a verdict without a word](earlier-run-on-other-settings-decides-the-verdict-unannounced.md)
- [An earlier run of a variant on other settings got no note](earlier-run-of-a-variant-on-other-settings-gets-no-note.md)
- [The scheme was blamed for the backlog that a fault left on other QPs](scheme-is-blamed-for-a-fault-that-the-estimate-keeps.md)
- [An incast was blamed for a queue of another priority or network](incast-is-blamed-for-a-queue-that-it-never-uses.md)
- [Empty messages that had arrived counted as never finished](empty-messages-that-arrived-count-as-never-finished.md)
- [The times of `[[training]]` left out its last checkpoint, and sometimes the wait for a straggler](training-times-leave-out-the-last-checkpoint-and-the-first-wait.md)
- [An iteration time that a checkpoint decided was blamed on another job](iteration-time-of-a-checkpoint-is-blamed-on-another-job.md)
- [Where hosts had several links, path collisions were blamed for a full uplink](hosts-with-two-links-get-path-collisions-as-the-cause.md)
- [A separate storage network hid the pauses of the GPUs' fabric](storage-network-hides-pauses-and-a-paused-scheme-passes.md)
- [A short fault is blamed for a percentile that it hardly moves](fault-is-blamed-for-a-percentile-that-it-hardly-moves.md)
- [Two or three seeds chose one of two equal schemes](two-seeds-choose-one-of-two-equal-schemes.md)
- [A report followed one backlog again for every sampled message](report-follows-one-backlog-for-every-sampled-message.md)
- [A run was left out of the verdict after one failed read](run-that-fails-one-read-is-left-out-of-the-verdict.md)
- [`report` passed over a run that had been moved and left a link](report-passes-over-a-linked-run.md)
- [`report` judged a saved folder's copy, or a cluster's old result, by an earlier command's requirements](copy-or-old-result-is-judged-by-earlier-requirements.md)
- [A slow command replaced a later command's verdict](slow-run-replaces-a-later-verdict.md)
- [One failed read of the latest run's scenario brought back earlier requirements](one-failed-read-of-the-latest-run-brings-back-earlier-requirements.md)
- [One failed read of a folder's receipts brought back earlier requirements](unreadable-receipts-bring-back-earlier-requirements.md)
- [A slow command judged a later command's runs by its own requirements](slow-run-judges-a-later-commands-runs-by-its-own-requirements.md)
- [Splitting slices over more QPs counted as losing more](splitting-slices-over-qps-counts-as-losing-more.md)
- [A third variant let the one that gives up win](third-variant-lets-the-one-that-gives-up-win.md)
- [A run whose scenario is now refused lost its requirements](refused-scenario-loses-its-requirements.md)
- [Resuming a folder above or below a comparison left its verdict stale](resuming-another-folder-leaves-a-stale-verdict.md)
- [A verdict passed in silence over a link to runs on an absent disk](report-passes-over-a-link-to-runs-on-an-absent-disk.md)
- [`serve` invented a damaged run in a folder called `runs`](serve-invents-a-damaged-run-in-a-folder-called-runs.md)
- [A slow command with a run still to begin counted as the later one](slow-run-of-several-seeds-counts-as-the-later-command.md)
- [A variant's own settings crowded an earlier command's setting out of the note](a-variants-own-settings-crowd-the-stray-one-out-of-the-note.md)
- [A refused run was judged by requirements that were lifted, and could pass one that it missed](refused-run-is-judged-by-requirements-that-were-lifted.md)
- [An iteration time was still explained by another job's collective](iteration-time-is-still-explained-by-another-jobs-collective.md)
- [The command for the same seeds named an unknown variant](command-for-the-same-seeds-names-an-unknown-variant.md)
- [`run --resume` was refused for a verdict in a folder above](resume-is-refused-for-a-verdict-in-a-folder-above.md)
- [A verdict far above a resumed folder stayed outdated](verdict-far-above-a-resumed-folder-stays-outdated.md)
- [The next command dropped a variant that the scenario still had](next-command-drops-a-variant-that-the-scenario-still-has.md)
- [A variant that lost only reads made more pieces count again](variant-that-loses-only-reads-makes-more-pieces-count-again.md)
- [Smaller slices of a ring with a dead rank count as losing more](smaller-slices-of-a-dead-ring-count-as-losing-more.md)
- [A variant that lost two reads ranked behind two that lost an iteration](variant-that-loses-two-reads-ranks-behind-two-that-lose-an-iteration.md)
- [A variant that lost as many reads as another lost messages ranked last](variant-that-loses-as-many-reads-as-another-loses-messages-ranks-last.md)
- [A variant that lost only reads levelled one lost iteration with two](variant-that-loses-only-reads-levels-one-lost-iteration-with-two.md)
- [A variant that tied in reads with two lost iterations ranked behind one](variant-that-ties-in-reads-with-two-lost-iterations-ranks-behind-one.md)
- [A variant that ties in lost reads loses to one that it beats alone](variant-that-ties-in-reads-loses-to-one-that-it-beats-alone.md)
- [`explain` left out the packets that bit errors lost](explain-leaves-out-the-packets-that-bit-errors-lost.md)
- [Exposed communication counted sends that nobody waited for](exposed-communication-counts-sends-that-nobody-waits-for.md)
- [Slowdown ignored the NIC's efficiency and reaction time](slowdown-ignores-the-nics-efficiency.md)
- [The summary and the plot gave ECN thresholds that no switch had](summary-and-plot-give-ecn-thresholds-that-no-switch-has.md)
- [Automatic seeds never recalled a rival after the leader failed](automatic-seeds-never-recall-a-rival-after-the-leader-fails.md)
- [Causes counted a slow NIC's sending as idle links](causes-count-a-slow-nics-sending-as-idle-links.md)
- [The cheapest design on sale was hidden by its own cheaper scheme](cheapest-design-on-sale-is-hidden-by-its-own-cheaper-scheme.md)
- [A copy of a killed comparison read as whole](copy-of-a-killed-comparison-reads-as-whole.md)
- [A design whose job died met every requirement](design-whose-job-dies-meets-every-requirement.md)
- [Designs did not say that their figures were estimates](designs-do-not-say-that-their-figures-are-estimates.md)
- [`explain` called a slow NIC's long messages shorter than a round trip](explain-calls-a-slow-nics-long-messages-shorter-than-a-round-trip.md)
- [A gate on a resumed folder reported a failure for missing runs](gate-on-a-resumed-folder-reports-a-failure-for-missing-runs.md)
- [Leads between estimates were sure if a read never finished](leads-between-estimates-are-sure-if-a-read-never-finishes.md)
- [One unlucky seed made an equal scheme the clear winner](one-unlucky-seed-makes-an-equal-scheme-the-clear-winner.md)
- [Pages called estimates packet simulations](pages-call-estimates-packet-simulations.md)
- [Pages said that an unsure scheme fails](pages-say-that-an-unsure-scheme-fails.md)
- [The report on a scaled fabric gave the unscaled hardware](report-of-a-scaled-fabric-gives-the-unscaled-hardware.md)
- [`--require` passed by another command's requirements](require-passes-by-another-commands-requirements.md)
- [Runs with different failures shared a verdict](runs-with-different-failures-share-a-verdict.md)
- [A sampled scorecard said that all promises were kept](sampled-scorecard-says-that-all-promises-were-kept.md)
- [Unsure runs were marked as passing or failing](unsure-runs-are-marked-as-passing-or-failing.md)
- [`--until` turned a failing scheme into one that passed](until-turns-a-failing-scheme-into-one-that-meets-the-requirement.md)
- [A death by the scenario's own fault was charged to a harmless failure](death-by-the-scenarios-own-fault-is-charged-to-a-harmless-failure.md)
- [A design that its chip cannot build was the cheapest on sale](design-that-its-chip-cannot-build-is-the-cheapest-on-sale.md)
- [Designs were said to differ in settings that they share](designs-are-said-to-differ-in-settings-that-they-share.md)
- [Designs with the same load were refused as different](designs-with-the-same-load-are-refused-as-different.md)
- [A killed gate with automatic seeds passed when its folder was resumed](killed-gate-with-automatic-seeds-passes-when-its-folder-is-resumed.md)
- [The links of the designs' page were broken under `serve`](links-of-the-designs-page-are-broken-under-serve.md)
- [Lost KV caches were counted as GPU-hours gained](lost-kv-caches-are-counted-as-gpu-hours-gained.md)
- [More seeds for a design left the old cheapest design standing](more-seeds-for-a-design-leave-the-old-cheapest-design-standing.md)
- [One timeout was priced as the whole outage](one-timeout-is-priced-as-the-whole-outage.md)
- [The pause map reached a hop before the hop that paused it](pause-map-reaches-a-hop-before-the-hop-that-paused-it.md)
- [A refused comparison of designs removed its answer](refused-comparison-of-designs-removes-its-answer.md)
- [Reruns of earlier code were compared with new figures](reruns-of-earlier-code-are-compared-with-new-figures.md)
- [Resumed automatic seeds ended with another verdict](resumed-automatic-seeds-end-with-another-verdict.md)
- [A scheme with its own engine dropped out of the verdict](scheme-with-its-own-engine-drops-out-of-the-verdict.md)
- [Some gap among many equal schemes was sure](some-gap-among-many-equal-schemes-is-sure.md)
- [`stop_at_miss` turned a failing scheme into a passing one](stop-at-miss-turns-a-failing-scheme-into-a-passing-one.md)
- [`--verbose` and `report` left out the cost of failures](verbose-and-report-leave-out-the-cost-of-failures.md)
- [A design that had failed was said to be unsure if `--until` stopped another seed](design-that-failed-a-seed-may-pass-if-another-was-stopped.md)
- [Earlier fluid runs failed a gate whose own runs passed](earlier-fluid-runs-fail-a-gate-whose-own-runs-pass.md)
- [A fluid run was the clear choice, for promises that nobody had checked](fluid-run-in-the-folder-is-chosen-for-promises-that-nobody-checked.md)
- [A short run underpriced bit errors](short-run-underprices-bit-errors.md)
- [`--seeds auto` passed a gate before every kind of failure had run](automatic-seeds-settle-before-every-failure-has-run.md)
- [Bit errors on one of two planes were priced as timeouts that never end](bit-errors-on-one-of-two-planes-are-priced-as-endless-timeouts.md)
- [Designs whose reads had other numbers of clients were compared](designs-with-other-numbers-of-clients-are-compared.md)
- [`serve` gave a sweep's answer after its runs were removed](serve-gives-a-sweeps-answer-after-its-runs-are-removed.md)
- [`serve` repeated the answer of a damaged report](serve-repeats-the-answer-of-a-damaged-report.md)
- [Designs with different prices of energy were compared](designs-with-other-prices-of-energy-are-compared.md)
- [Designs whose checkpoints went to other numbers of hosts got no note](designs-with-other-storage-for-checkpoints-are-compared.md)
- [A flow of another tag pooled a congested group with an idle one](flow-of-another-tag-pools-a-congested-group.md)
- [Heavy bit errors on one plane were priced at several times their cost](heavy-bit-errors-on-one-plane-cost-far-too-much.md)
- [A limit on a job's losses did not excuse its checkpoint](limit-on-a-jobs-losses-does-not-excuse-its-checkpoint.md)
- [The pages of single runs showed estimates as exact figures](pages-of-runs-show-estimates-as-exact.md)
- [A folder of designs got the report of another command](stopped-designs-get-the-verdict-of-one.md)
- [A 33rd tag turned a failed fairness into a pass](thirty-third-tag-turns-failed-fairness-into-a-pass.md)
- [Two rates of failure had the same name](two-rates-of-failure-share-a-name.md)
- [Requirements that could not be read counted as none](unreadable-requirements-count-as-none.md)
- [A cycle of pauses that could not be tested passed the gate](untested-cycle-passes-the-gate.md)
- [A design was called the cheapest because its bill left out more](design-with-a-missing-price-is-the-cheapest.md)
- [`run --require` exited with 0 after a plug-in had trapped](gate-passes-after-a-plug-in-traps.md)
- [A job's limit excused writes with its checkpoints' tag](limit-on-a-job-excuses-writes-with-its-checkpoints-tag.md)
- [A lone flow hid a flow that another tag congests](lone-flow-hides-a-flow-that-another-tag-congests.md)
- [`bus_bandwidth` passed a job that stalled for seconds](bus-bandwidth-passes-a-job-that-stalled.md)
- [A comparison of designs that began no run removed the earlier verdict](refused-comparison-of-designs-removes-the-earlier-verdict.md)
- [A report called a run interrupted while it was running](report-calls-a-running-run-interrupted.md)
- [Early timeouts were blamed on the line rate](early-timeouts-are-blamed-on-the-line-rate.md)
- [The first screen left out what its figures need](first-screen-leaves-out-what-its-figures-need.md)
- [A headline stated overlapping estimates as a difference](headline-states-overlapping-estimates-as-a-difference.md)
- [Lists and plots showed unsure as a miss, and estimates as exact](lists-and-plots-show-unsure-as-a-miss.md)
- [A run that `until` stopped was shown as awaited and infinitely slow](stopped-run-is-shown-as-awaited-and-infinitely-slow.md)
- [The timeout of a clear-to-send that was overtaken was not traced](timeout-of-a-clear-to-send-is-not-traced.md)
- [With any fault, `paused_share` lost track of moved ACKs](any-fault-makes-paused-share-lose-track-of-moved-acks.md)
- [The figures so far counted a checkpoint twice](checkpoints-so-far-exceed-their-size-if-gpus-share-a-nic.md)
- [A cluster's page of ticked runs put them on the wrong sides](cluster-compare-puts-ticked-runs-on-the-wrong-sides.md)
- [`compare` called a fourfold slowdown negligible](compare-calls-a-fourfold-slowdown-negligible-if-one-seed-loses-a-read.md)
- [The answer of `compare` left out a new deadlock](compare-headline-leaves-out-a-new-deadlock.md)
- [`compare` hid the parameters of a plug-in that was built again](compare-hides-the-parameters-of-a-rebuilt-plug-in.md)
- [`compare` passed a side that failed on a seed that the other lacked](compare-passes-a-side-that-failed-on-an-unmatched-seed.md)
- [`compare` ran a scenario under other schemes than the folder's](compare-runs-a-scenario-under-other-schemes-than-the-folders.md)
- [`compare` showed two equal texts for a missing cable](compare-shows-two-equal-texts-for-a-missing-cable.md)
- [`compare` took its own runs for the first side](compare-takes-its-own-runs-for-the-first-side.md)
- [A condensed run miscounted the senders that had backed off](condensed-run-miscounts-the-senders-that-had-backed-off.md)
- [A condensed run understated what pauses cost their victims](condensed-run-understates-what-pauses-cost-their-victims.md)
- [`fairness_min` passed an incast whose senders start a nanosecond apart](fairness-passes-an-unfair-incast-whose-senders-start-a-nanosecond-apart.md)
- [`iteration_p99` left out a `[[training]]` load](iteration-p99-passes-by-leaving-out-a-training-load.md)
- [A leaf without ECN was not named beside another named switch](leaf-without-ecn-is-not-named-beside-another-named-switch.md)
- [One small message of another priority cleared an incast](one-small-message-of-another-priority-clears-an-incast.md)
- [Other traffic was blamed between loads that share no link](other-traffic-is-blamed-for-loads-that-share-no-link.md)
- [Four faults of the pages](pages-lose-clicks-ticks-and-say-what-packets-did-not-do.md)
- [Python's `compare` could not go on](python-compare-cannot-go-on-after-ctrl-c.md)
- [Python's `compare` failed in a forked process](python-compare-fails-on-results-in-a-forked-process.md)
- [`compare` took an object's settings from whatever was in its folder](python-compare-pairs-old-figures-with-the-folders-new-settings.md)
- [Recording paths turned a failed limit on pauses into a pass](recording-paths-turns-a-failed-limit-on-pauses-into-a-pass.md)
- [Seeds with packets got the error of the estimated ones](seeds-that-went-on-to-packets-get-the-error-of-the-estimated-ones.md)
- [A slow host that held up ACKs was never a suspect](slow-host-that-holds-up-acks-is-never-a-suspect.md)
- [A sprayed load was charged for pauses that its ACKs bypass](sprayed-load-is-charged-for-pauses-that-its-acks-bypass.md)
- [The table of `run` cut the load's name out of a requirement](table-of-run-cuts-the-loads-name-out-of-a-requirement.md)
- [Too few credits were blamed on the line rate](too-few-credits-are-blamed-on-the-line-rate.md)
- [The worst seed was shown as exact beside estimated seeds](worst-seed-is-shown-as-exact-beside-estimated-seeds.md)
- [`compare` left out a scenario's only scheme in silence](compare-says-nothing-differs-if-the-scenario-has-another-scheme.md)
- [`serve` overflowed its stack on a deeply nested stored scenario](serve-overflows-its-stack-on-a-nested-scenario.md)
- [One nanosecond split an unfair incast into two fair ones](one-nanosecond-splits-an-incast-and-its-fairness-passes.md)
- [Fair rounds of small messages hid an unfair incast](fair-rounds-of-small-messages-hide-an-unfair-incast.md)
- [One small message split an unfair incast into two fair ones](one-small-message-splits-an-incast-and-its-fairness-passes.md)

## Sweeps, searches and advice

- [A sweep reused a damaged stored result](sweep-trusts-a-damaged-stored-result.md)
- [A sweep named buffers that it had not simulated](sweep-names-a-buffer-that-it-did-not-simulate.md)
- [`advise` and `tune` overwrote the scenario that they were given](advise-overwrites-the-scenario-that-it-was-given.md)
- [Searches and sweeps destroyed a user's files in `--out`](searches-and-sweeps-destroy-files-in-their-out-folder.md)
- [A stopped `advise` left the answer to an earlier scenario](stopped-advise-leaves-the-answer-to-an-earlier-scenario.md)
- [A sweep's plan won over --set, and read files from the working directory](plan-file-wins-over-set-and-reads-another-folders-file.md)
- [Advice was confirmed on fewer seeds than were asked for](advise-confirms-on-fewer-seeds-than-were-asked-for.md)
- [Advice said that a failing scenario needs no change](advise-says-no-change-needed-for-a-failing-scenario.md)
- [Advice called a requirement impossible that a spread job meets](advise-says-impossible-though-a-placement-meets-it.md)
- [Advice bought hardware that only moved a fault](advise-buys-hardware-that-only-moves-the-fault.md)
- [Advice took hardware without a price for free](advise-takes-unpriced-hardware-for-free.md)
- [Advice changed keys that --set gave as a table](advise-changes-a-key-that-set-gave-in-a-table.md)
- [Tuning dropped a pinned value from the defaults](tune-drops-a-pinned-value.md)
- [The tuned scenario lost its profile and its chip](tuned-scenario-loses-its-profile-and-chip.md)
- [A search could name a value that was not simulated](searches-name-values-that-are-not-simulated.md)
- [Hardware under a key without any price counted as free](unpriced-hardware-under-another-key-is-free.md)
- [A purchase was ruled out although two other changes together made it do](purchase-is-ruled-out-one-change-at-a-time.md)
- [A sweep deleted a finished run on any error in measuring it](sweep-deletes-a-run-that-it-cannot-measure.md)
- [Under faults, `advise` and `tune` met a requirement by losing messages](search-under-faults-accepts-any-losses.md)
- [A search that a cluster refused replaced the earlier table](refused-search-replaces-the-earlier-table.md)
- [Stress tests and `buffer` passed by losing messages](stress-tests-and-buffer-pass-by-losing-messages.md)
- [A refused command hid the earlier sweep from `--watch` and `--cancel`](refused-command-hides-the-earlier-sweep.md)
- [With a short budget, `advise` confirmed losses that it had not compared](short-budget-confirms-losses-that-were-not-compared.md)
- [`advise` confirmed a scheme whose losses another scheme avoided](advise-compares-losses-with-one-scheme-only.md)
- [`buffer` recommended a size without saying that its queues reach their limit](buffer-does-not-warn-of-the-queue-limit.md)
- [A report on a sweep's linked runs stopped the next sweep](report-on-linked-runs-stops-the-next-sweep.md)
- [A sweep reused a stored result that had another's name](stored-result-under-another-key-is-reused.md)
- [`sweep --detach` called flows from a pipe empty](detached-sweep-calls-a-pipe-empty.md)
- [A sweep measured a run folder that had another job's name](sweep-measures-a-run-folder-of-another-job.md)
- [A power loss emptied the varied values of a sweep's runs for good](power-loss-empties-the-varied-values-of-a-sweeps-runs.md)
- [A sweep gave one scheme the figures of another scheme's folder](sweep-gives-one-scheme-the-figures-of-another-schemes-folder.md)
- [A sweep's page gave two counts of its runs, and did not say why](sweeps-page-gives-two-counts-of-its-runs.md)
- [`buffer` and `tune` called an unsure estimate a failure](buffer-and-tune-call-an-unsure-estimate-a-failure.md)
- [`advise` never gave KV caches their own priority](advise-never-gives-kv-caches-their-own-priority.md)
- [`advise` said that it did not search the key that it changed](advise-says-it-did-not-search-the-key-that-it-changed.md)
- [`advise` said that no change is needed after buying the one listed value](advise-says-no-change-is-needed-after-buying-the-one-listed-value.md)
- [`advise` underpriced two purchases, and picked the dearer](advise-underprices-two-purchases-and-picks-the-dearer.md)
- [The buffer search on a scaled fabric gave the unscaled size](buffer-search-on-a-scaled-fabric-gives-the-unscaled-size.md)
- [`run --resume` replaced a sweep's answer with a verdict on one point](resume-replaces-a-sweeps-answer-with-a-verdict-on-one-point.md)
- [The run that was to show why `--survive link` fails passed](run-that-should-show-why-survive-link-fails-passes.md)
- [`--survive link` added NCCL's timeout where a read waits for the NIC's](survive-link-adds-nccls-timeout-where-a-read-waits-for-the-nics.md)
- [`--survive link` added no timeout to a slowdown](survive-link-adds-no-timeout-to-a-slowdown.md)
- [`--survive link` added no timeout to `iteration_p99`](survive-link-adds-no-timeout-to-iteration-p99.md)
- [`--survive link` cut no link that the other loads use](survive-link-cuts-no-link-that-the-other-loads-use.md)
- [A sweep page's median was the upper middle value](sweep-pages-median-is-the-upper-middle-value.md)
- [`buffer` confirmed a size whose delivery was unsure](buffer-confirms-a-size-whose-delivery-is-unsure.md)
- [`--survive link` excused the loss under one cut by an allowed loss under another](survive-link-excuses-one-cuts-loss-by-another-cuts.md)
- [A sweep called a point that surely fails the likeliest](sweep-calls-a-point-that-surely-fails-the-likeliest.md)
- [A sampled `advise` never ended its own stress test](sampled-advise-never-ends-its-own-stress-test.md)
- [`advise` bought hosts that only spread the reads over more clients](advise-buys-hosts-that-only-spread-the-reads.md)
- [`buffer` said that no size will do if each tier had its own](buffer-says-no-size-will-do-for-tiers-that-pass.md)
- [`advise --survive link` tested a percentile with a cut that could delay only one read](survive-link-aims-at-one-read-where-a-percentile-needs-several.md)
- [`advise --survive link` cut no link of a load without a limit](survive-link-cuts-no-link-of-a-load-without-a-limit.md)
- [`advise --survive link` dropped the cuts at the longest reads](survive-link-drops-the-cuts-at-the-longest-reads.md)
- [`advise --survive link` spared the only link of a load that may lose a few messages](survive-link-spares-the-only-link-of-a-load-that-may-lose-a-few.md)
- [A sweep said that a buffer passes which no switch had](sweep-names-a-buffer-that-no-tier-has.md)
- [A sweep said that an `xoff` passes which every tier's `alpha` replaced](sweep-names-an-xoff-that-the-tiers-alpha-replaces.md)
- [Sweeps and searches hid a plug-in's failure](sweeps-and-searches-hide-a-plug-ins-failure.md)
- [`tune` refused a scenario whose tiers had their own ECN thresholds](tune-refuses-tiers-with-their-own-ecn.md)
- [Quoted numbers in an earlier plan changed their meaning](quoted-numbers-in-an-earlier-plan-change-their-meaning.md)
- [Searches dropped a plug-in's infinite value](searches-drop-a-plug-ins-infinite-value.md)
- [A sweep said that a chip passes which no switch had](sweep-names-a-chip-that-no-tier-has.md)
- [A sweep was refused if `--set` gave one of its values](sweep-refuses-the-value-that-set-also-gives.md)
- [`tune` gave tiers of Tomahawks a Pmax that they lack](tune-gives-tiers-of-tomahawks-a-pmax-that-they-lack.md)
- [`buffer` said that no size will do if `until` had stopped its runs](buffer-says-no-size-will-do-after-until.md)
- [`runs list nic.qps=1` also listed `nic.qps=16`](search-for-a-setting-matches-longer-numbers.md)
- [A sweep's file in UTF-16 was refused](sweep-file-in-utf-16-is-refused.md)
- [A sweep said that a limit fails in runs that were stopped long before it](sweep-says-that-stopped-runs-fail-a-limit.md)
- [`tune`, `buffer` and `advise` lost the figures of every miss under `stop_at_miss`](searches-measure-nothing-with-stop-at-miss.md)
- [`--survive link` cut only one of the jobs that share a tag](survive-link-cuts-only-one-of-the-jobs-with-a-tag.md)
- [`--survive link` missed timeouts that recur](survive-link-misses-timeouts-that-recur.md)
- [`--survive link` set a timeout against a job's smallest size](survive-link-sets-a-timeout-against-the-smallest-size.md)
- [`--survive link` spread a timeout over another job's iterations](survive-link-spreads-a-timeout-over-another-jobs-iterations.md)
- [A sweep gave the forecasts of stopped runs as their figures](sweep-gives-forecasts-of-stopped-runs-as-their-figures.md)
- [The table of `advise` named other values than were run](table-of-advise-lacks-the-roundings.md)
- [`tune` kept a default Pmax that a Tomahawk lacks](tune-keeps-a-default-pmax-that-the-chip-lacks.md)
- [`advise --until` recommended a needless change](advise-with-until-recommends-a-needless-change.md)
- [`--survive link` failed a load that never leaves its leaf](survive-link-fails-a-load-that-never-leaves-its-leaf.md)
- [A sweep did not count certain misses against their limit](sweep-does-not-count-certain-misses-against-their-limit.md)
- [`--survive link` passed an answer that another cut failed](survive-link-passes-an-answer-that-another-cut-fails.md)
- [Advice showed a gain between two different seeds](advice-shows-a-gain-between-two-seeds.md)
- [`--seeds auto` left the best scheme without a rank](auto-seeds-drop-the-best-scheme-and-call-another-the-clear-leader.md)
- [`buffer` answered more than the chip has](buffer-answers-more-than-the-chip-has.md)
- [A design with more of an unpriced part was called the cheapest](cheapest-design-is-named-although-it-has-more-of-an-unpriced-part.md)
- [The design with fewer seeds won](designs-are-ranked-on-different-numbers-of-seeds-in-silence.md)
- [One kind of failure cost more GPU-hours than the year has](kind-of-failure-costs-more-gpu-hours-than-the-year-has.md)
- [One timeout of a checkpoint was counted for the whole failure](one-timeout-of-a-late-checkpoint-is-counted-for-the-whole-failure.md)
- [`--scheme` replaced a varied plug-in in silence](scheme-flag-replaces-a-varied-plug-in-in-silence.md)
- [A slow storage link cost nothing if the checkpoint came early](slow-storage-link-costs-nothing-if-the-checkpoint-comes-early.md)
- [A stopped run had infinite and zero figures in JSON and CSV](stopped-run-has-infinite-and-zero-figures-in-json-and-csv.md)
- [The suggested `advise` skipped the seed that had failed](suggested-advise-says-no-change-is-needed-after-a-failed-run.md)
- [The command for more seeds repeated the finished runs](suggested-command-for-more-seeds-repeats-the-finished-runs.md)
- [The suggested command lost a path with `engine=` in it](suggested-command-loses-a-path-with-engine-in-it.md)
- [A sweep of `coverage` wrote two columns of that name](sweep-of-coverage-writes-two-columns-of-one-name.md)
- [A sweep varied a key that another replaces](sweep-varies-a-key-that-another-replaces.md)
- [`advise` made a short timeout 1,024 times as long](advise-makes-a-short-timeout-a-thousand-times-longer.md)
- [`advise` never turned a named switch's ECN back on](advise-never-turns-a-named-switchs-ecn-back-on.md)
- [An answer of `--survive link` deadlocked under another cut](answer-that-survives-a-link-deadlocks-when-another-is-cut.md)
- [An answer with fast CNP was never run without it](answer-with-fast-cnp-is-never-tried-as-it-would-be-exported.md)
- [The early cut for a percentile came at the end of the run](early-cut-for-a-read-percentile-lands-at-the-end-of-the-run.md)
- [Late ACKs made a certain miss of a requirement that was met](late-acks-make-a-certain-miss-of-a-requirement-that-is-met.md)
- [A collective's slowdown got no early cut](slowdown-of-a-collective-gets-no-early-cut.md)
- [A small budget confirmed an answer on too few seeds, in silence](small-budget-confirms-an-answer-on-too-few-seeds-in-silence.md)
- [`--survive link` added NCCL's timeout where a checkpoint waits for the NIC's](survive-link-adds-nccls-timeout-where-a-checkpoint-waits-for-the-nics.md)
- [`--survive link` cut only a job's checkpoint](survive-link-cuts-only-the-checkpoint-and-misses-nccls-timeout.md)
- [`--survive link` never cut the second table of reads](survive-link-never-cuts-the-second-table-of-reads.md)
- [`tune` tried ECN thresholds beyond the buffer](tune-tries-thresholds-beyond-the-buffer.md)
- [A design that asked for 60 seeds got 5 beside one with automatic seeds](design-that-asks-for-60-seeds-gets-fewer-beside-an-automatic-one.md)
- [The suggested command for more seeds was refused](suggested-command-for-more-seeds-is-refused.md)
- [`buffer` ignored a watchdog that acted on a fresh seed](buffer-ignores-a-watchdog-that-acts-on-a-fresh-seed.md)

## Imports, exports and calibration

- [htsim's endless flows were run as empty messages](endless-htsim-flows-become-empty.md)
- [Pipelined workloads that AICB writes by default were refused](aicb-pipeline-workloads-are-refused.md)
- [An import dropped NCCL's variables from a script that also set up the NIC](import-drops-nccl-variables-beside-nic-commands.md)
- [An import missed settings in ordinary shell](import-misses-settings-in-ordinary-shell.md)
- [A first rate of zero was simulated as the lowest rate, but exported as off](zero-first-cnp-rate-is-exported-as-off.md)
- [An import let a backup overrule a switch's real configuration](import-prefers-a-backup-to-the-real-config.md)
- [A small SONiC file made an import run out of memory](import-takes-gigabytes-for-a-small-json.md)
- [A Spectrum's pool was off by its shared headroom](spectrum-pool-is-off-by-its-shared-headroom.md)
- [An export omitted a job's algorithm and channels](export-omits-a-jobs-algorithm-and-channels.md)
- [The import of an export renumbered hosts and lost the links' loss](export-then-import-gives-another-fabric.md)
- [An import ignored a patch for a switch of several chips](import-ignores-a-patch-for-one-of-several-chips.md)
- [An import read `rate=400` as 400 Mb/s](import-reads-a-bare-rate-as-megabits.md)
- [An export never turned selective repeat or adaptive routing off](export-leaves-firmware-features-on.md)
- [An export left the files of an earlier load without a warning](export-leaves-stale-files-of-loads.md)
- [A user's file was taken for a profile because of its name](users-file-is-taken-for-a-profile.md)
- [An import took comments and messages of a script for settings, and missed other settings](import-reads-comments-and-messages-of-a-script.md)
- [The reference gave three settings a range whose end is refused](documented-ranges-have-ends-that-are-refused.md)
- [An import skipped a graph's default attributes, and ports that a file for all switches shuts down](import-skips-defaults-of-a-graph-and-ports-that-are-down.md)
- [An import took the last of two JSON keys in silence](import-takes-the-last-of-two-json-keys-in-silence.md)
- [An import let a hint in a script overrule a setting](import-lets-a-hint-overrule-a-setting.md)
- [An import took the smallest MTU of a script in silence](import-takes-the-smallest-mtu-in-silence.md)
- [An import refused or misread ordinary values of NCCL's variables](import-refuses-or-misreads-ordinary-values-of-nccl.md)
- [The import wrote another scenario when a look-up failed](import-guesses-after-a-failed-look-up.md)
- [The import mixed the channels of jobs on two priorities](export-of-jobs-with-different-channels-cannot-be-imported.md)
- [The import refused the export of a single GPU server](export-of-one-server-cannot-be-imported.md)
- [A trace was taken for the only one when its folder could not be listed](trace-in-a-folder-that-cannot-be-listed-counts-as-the-only-one.md)
- [A flow file that was cut in its last field ran without a warning](flow-file-cut-in-its-last-field-runs-without-a-warning.md)
- [An archive of traces that was cut between two members ran as a smaller job](truncated-archive-of-traces-runs-as-a-smaller-job.md)
- [The import of an export lost trimming, took a host for storage, or let senders try for longer](import-of-an-export-loses-trimming-or-a-host.md)
- [The import counted idle queues against the share of trimmed packets, and refused some fabrics that trim](import-shares-trimmed-packets-with-idle-queues-and-refuses-a-fabric.md)
- [A named host with four cables came back from an export as a GPU server](exported-host-with-four-cables-comes-back-as-a-gpu-server.md)
- [Archives of traces that were joined ran as a smaller job](joined-archives-of-traces-run-as-a-smaller-job.md)
- [The import dropped `mlnx_qos --tcbw` without a note](import-drops-shares-without-a-note.md)
- [The import of an export dropped trimming if RoCE had the queue of trimmed packets](import-of-an-export-drops-trimming-if-roce-shares-its-queue.md)
- [`calibrate` dropped or refused `hw_counters`](calibrate-drops-or-refuses-hw-counters.md)
- [`calibrate` fitted a test of two ports to one](calibrate-fits-a-test-of-two-ports-to-one.md)
- [`calibrate` fitted the scale-up rate to small sizes](calibrate-fits-the-scale-up-rate-to-small-sizes.md)
- [`calibrate` read two collectives in a log as one](calibrate-reads-two-collectives-in-a-log-as-one.md)
- [`calibrate` refused a log of client and server together](calibrate-refuses-a-log-of-client-and-server-together.md)
- [`calibrate` refused a row that NCCL had logged into](calibrate-refuses-a-row-that-nccl-logged-into.md)
- [`calibrate` refused all-to-all logs with an empty `redop`](calibrate-refuses-all-to-all-logs-with-an-empty-redop.md)
- [`calibrate` said that a prefixed table had no rows](calibrate-says-that-a-prefixed-table-has-no-rows.md)
- [`calibrate` took the CPU's time for the collective's](calibrate-takes-cpu-time-for-the-collectives-time.md)
- [`calibrate` took a read's latency for one way](calibrate-takes-read-latency-for-one-way.md)
- [`calibrate` took the collective from the output of a build](calibrate-takes-the-collective-from-build-output.md)
- [`calibrate` unpacked a tiny gzipped log into gigabytes](calibrate-unpacks-a-tiny-gzip-into-gigabytes.md)
- [`config export` hung on a pipe in its folder](config-export-hangs-on-a-pipe-in-its-folder.md)
- [A CSV with a title was taken for another tool's file](csv-with-a-title-is-taken-for-another-format.md)
- [A size distribution that was cut short was read as fractions in silence](cut-size-distribution-is-read-as-fractions.md)
- [A fitted file turned plain hosts into GPU servers](fitted-file-turns-plain-hosts-into-gpu-servers.md)
- [A GOAL receive without a send was run if it took any source](goal-receive-without-a-send-is-run-if-it-takes-any-source.md)
- [`hpcc-fct` of a scaled fabric had the ideal times of the unscaled one](hpcc-fct-of-a-scaled-fabric-has-unscaled-ideal-times.md)
- [`hpcc-pfc` resumed ports that stayed paused](hpcc-pfc-export-resumes-ports-that-stayed-paused.md)
- [The messages of one htsim connection got a QP each under htsim's profile](htsim-messages-of-one-connection-get-one-each-under-htsims-profile.md)
- [`nccl-tests` left out a job's failed collectives](nccl-tests-export-leaves-out-a-jobs-failed-collectives.md)
- [Start times with points between thousands shrank a thousandfold](start-times-with-points-between-thousands-shrink-a-thousandfold.md)
- [An unclosed quote in a CSV swallowed the rows after it](unclosed-quote-in-a-csv-swallows-the-rows-after-it.md)
- [The import denied the newest presets](import-denies-the-newest-presets.md)
- [The import dropped the second line of a cable in silence](import-drops-the-second-line-of-a-cable-in-silence.md)
- [The import garbled variables in lists of JSON and YAML](import-garbles-variables-in-json-and-yaml-lists.md)
- [The import ignored the NICs' map from DSCP](import-ignores-the-nics-map-from-dscp.md)
- [The import refused a script with one computed value](import-refuses-a-script-with-one-computed-value.md)
- [The import refused values that NCCL runs with](import-refuses-values-that-nccl-runs-with.md)
- [The import took the DSCP map of one uplink over that of all other ports](import-takes-the-dscp-map-of-one-uplink-over-all-other-ports.md)
- [A switch without a file got safe headroom in place of the others'](switch-without-a-file-gets-safe-headroom-in-place-of-the-others.md)
- [Exported protocols were invalid in nccl.conf](exported-protocols-are-invalid-in-nccl-conf.md)
- [Mixed switches were told to run an export that is refused](mixed-switches-are-told-to-run-an-export-that-is-refused.md)
- [NVUE's XON threshold got a depth in place of a gap](nvue-xon-threshold-is-a-gap-but-gets-a-depth.md)
- [A SONiC export for a Spectrum had profiles that its driver refuses](sonic-export-for-a-spectrum-has-profiles-that-its-driver-refuses.md)
- [The SONiC patch removed a profile that a Spectrum still named](sonic-patch-removes-a-profile-that-a-spectrum-still-names.md)
- [A Spectrum was given an XON offset that it lacks](spectrum-is-given-an-xon-offset-that-it-lacks.md)
- [A Tomahawk could not mark with the exported Pmax](tomahawk-cannot-mark-with-the-exported-pmax.md)
- [A Tomahawk was exported with an alpha above eight](tomahawk-is-exported-with-an-alpha-above-eight.md)
- [An empty `[servers]` was dropped beside a fitted file](empty-servers-table-is-dropped-beside-a-fitted-file.md)
- [The import cut a list of algorithms at its semicolon](import-cuts-a-list-of-algorithms-at-its-semicolon.md)
- [The import deleted an entry of the map from DSCP that the driver keeps](import-deletes-a-dscp-entry-that-the-driver-keeps.md)
- [The import dropped settings after lone carriage returns](import-drops-settings-after-lone-carriage-returns.md)
- [The import of an export said that its two files for NCCL disagreed](import-of-an-export-says-that-its-nccl-files-disagree.md)
- [The import refused a script whose algorithm defaulted to `auto`](import-refuses-a-script-whose-algorithm-defaults-to-auto.md)
- [The import took the default of a variable that the same file set](import-takes-a-default-over-the-value-that-is-set.md)
- [The NVUE export cut the XON offset in silence](nvue-export-cuts-the-xon-offset-in-silence.md)
- [One Tomahawk halved the imported Pmax of switches without a preset](one-tomahawk-halves-the-imported-pmax-of-all-switches.md)
- [A short delay on a cable's second line overruled its length](short-delay-overrules-a-cables-length-in-silence.md)
- [`calibrate` counted a slow NIC twice](calibrate-counts-a-slow-nic-twice-as-latency-and-efficiency.md)
- [A CSV was refused for a number as its title, or for a space after a quote](csv-with-a-number-for-a-title-is-refused.md)
- [The firmware's script set a port that the NIC lacks](firmware-script-sets-a-port-that-the-nic-lacks.md)
- [`hpcc-fct` gave a sprayed message a slowdown under 1](hpcc-fct-gives-a-sprayed-message-a-slowdown-under-one.md)
- [The import let local variables leak into the script](import-lets-local-variables-leak-into-the-script.md)
- [The import took a variable from the file with the shortest path](import-takes-a-variable-from-the-file-with-the-shortest-name.md)
- [Flow files of HPCC that were joined lost their later flows in silence](joined-hpcc-flow-files-lose-flows-in-silence.md)
- [A script's default replaced an empty variable](script-default-replaces-an-empty-variable.md)
- [A warning named a key of headroom that a tier overrules](warning-names-a-headroom-key-that-the-tier-overrules.md)
- [The import cut a list of NCCL's at a space](import-cuts-a-list-of-nccl-at-a-space.md)
- [The import refused a marking probability of 0 without naming its place](import-refuses-a-marking-probability-of-zero.md)
- [The import misjudged the scope of arithmetic and of declared locals](import-misjudges-the-scope-of-arithmetic-and-of-declared-locals.md)
- [The import preferred a value that the script overrules](import-prefers-a-value-that-the-script-overrules.md)
- [The import took one of NCCL's lists from a comment](import-takes-a-list-from-a-comment.md)
- [`calibrate` called a latency undetermined because the scenario's was too small](calibrate-cannot-fit-a-latency-from-zero.md)
- [`calibrate` left a fit of two servers far off](calibrate-stays-far-off-on-two-servers.md)
- [`calibrate` took a full send queue for a slow NIC](calibrate-takes-a-full-send-queue-for-a-slow-nic.md)
- [The import read five of NCCL's numbers as only older versions do](import-cuts-a-retry-count-that-nccl-now-ignores.md)
- [The import left out NCCL's current names for its limits on channels](import-leaves-out-nccls-current-names-for-channels.md)
- [A SONiC watchdog with the action `forward` was imported as none](sonic-watchdog-that-forwards-cannot-be-simulated.md)
- [`calibrate` took a ring on two servers for NICs of half their rate](calibrate-takes-a-ring-on-two-servers-for-slow-nics.md)
- [`calibrate` took two servers that print one name for one server](calibrate-takes-servers-of-one-name-for-one-server.md)
- [A switch's file went to another whose name is the same up to its first dot](config-goes-to-a-switch-of-the-same-short-name.md)
- [A length that was edited in an exported list of cables was ignored](edited-length-of-an-exported-cable-is-ignored.md)
- [Export and import turned an A100 into a Hopper](export-and-import-turn-an-a100-into-a-hopper.md)
- [The export replaced names that a scenario gives to ports](export-renames-ports-that-the-scenario-names.md)
- [The import invented the watchdog's restoration time](import-invents-the-watchdogs-restoration-time.md)
- [The import neither read nor listed the watchdog's row `GLOBAL`](import-is-silent-on-the-watchdogs-global-row.md)
- [The import simulated a watchdog from a row that SONiC discards](import-trusts-watchdog-timers-that-sonic-rejects.md)
- [The import watched RoCE although `pfcwd_sw_enable` lists only another priority](import-watches-a-priority-that-sonic-does-not.md)
- [Lists of cables and switches were refused once a spreadsheet had saved them](lists-of-cables-saved-by-a-spreadsheet-are-refused.md)
- [Under one `config_db.json` for all switches, the export configured the wrong ports](ports-keep-their-aliases-under-one-shared-config.md)
- [Ports without ECN were exported with thresholds of a terabyte](ports-without-ecn-are-exported-with-a-threshold-of-a-terabyte.md)
- [A server with the ports `nic1` to `nic8` got nine GPUs](servers-with-ports-nic1-to-nic8-get-nine-gpus.md)
- [A SimAI topology of A100s got the tuner of a Hopper](simai-topology-of-a100s-gets-hoppers-tuner.md)
- [A switch got the table of headroom of another model](switch-gets-the-headroom-table-of-another-model.md)
- [A switch whose model has no preset got another switch's chip](switch-without-a-preset-gets-another-switchs-chip.md)
- [`calibrate` did not count NICs with names such as `rocep24s0`](calibrate-halves-nics-if-the-list-of-hcas-has-udev-names.md)
- [`spine1` was given the file of `storage-spine1`](config-of-another-hostname-goes-to-the-switch-in-its-files-name.md)
- [A server with ports from `nic1` lost its GPUs if it lacked a cable](server-with-ports-from-nic1-that-lacks-a-cable-loses-its-gpus.md)
- [A switch with fewer cables than slices was exported with part of its shared headroom](export-gives-a-switch-part-of-its-shared-headroom.md)
- [A server that lacks a cable was exported with its later NICs shifted](server-without-one-cable-is-exported-with-its-nics-shifted.md)
- [`calibrate` fitted the repetition of a test that it had left out](calibrate-fits-a-repeated-test-that-it-left-out-the-first-time.md)
- [`calibrate` forgot a listed variable after the first table](calibrate-forgets-a-listed-variable-after-the-first-table.md)
- [`calibrate` left out a test for a variable that the log had unset](calibrate-leaves-out-a-test-whose-variable-was-unset.md)

## Python, the library and plug-ins

- [The library's sweep hung when it was called from rayon's threads](library-sweep-hangs-on-rayon-threads.md)
- [`sweep --cancel` did not stop a search](cancel-waits-for-a-search.md)
- [`conformance` passed a slow timer that never stopped](conformance-passes-a-slow-timer-that-never-stops.md)
- [A plug-in was stopped for instructions that it never ran](plug-in-is-stopped-for-instructions-that-it-never-ran.md)
- [A plug-in without the linker's symbols lost its global variables in silence](plug-in-without-linker-symbols-loses-its-globals.md)
- [A plug-in whose default was `FB_NEVER` wrote a scenario that could not be read](plug-ins-default-of-never-writes-a-scenario-that-cannot-be-read.md)
- [A plug-in's range that began below zero could not be tuned or swept](plug-ins-range-below-zero-cannot-be-tuned-or-swept.md)
- [A call of the Python package hung in a forked worker](python-call-hangs-in-a-forked-process.md)
- [Python's metrics held the text "inf"](python-metrics-hold-the-text-inf.md)
- [Python's `None` turned a requirement into a limit of zero](python-none-turns-a-requirement-into-a-limit-of-zero.md)
- [Python could not show the folders of `tune`, `buffer`, `sweeps attach` or designs](python-open-cannot-show-folders-of-tune-buffer-attach-or-designs.md)
- [Python trusted a damaged table of a sweep](python-open-trusts-a-damaged-sweep-table.md)
- [Python's results gave a later call's figures](python-results-give-a-later-calls-figures.md)
- [Strings in Python's `set` and `vary` changed their meaning](python-strings-in-set-and-vary-change-their-meaning.md)
- [Python's `sweep` refused the range in its docstring](python-sweep-refuses-its-docstrings-range.md)
- [Python's `table` failed for a sweep on a cluster](python-table-fails-for-a-sweep-on-a-cluster.md)
- [A nested `set` refused a sweep that dotted keys ran](python-nested-set-refuses-a-sweep-that-dotted-keys-run.md)
- [`None` for a key of a misspelt scheme was ignored](python-none-for-a-misspelt-scheme-is-ignored.md)
- [Python's `open` gave the study from before a later run](python-open-gives-the-study-before-a-later-run.md)
- [A point of a sweep ran as another scenario in Python](python-point-of-a-sweep-runs-as-another-scenario.md)
- [Python's `table` asked an earlier cluster for the runs of a local sweep](python-table-of-a-local-sweep-asks-an-earlier-cluster.md)
- [Python's `table` raised an error of Arrow for a search on a cluster](python-table-of-a-search-raises-an-arrow-error.md)
- [A plug-in's fractional default was rounded silently](fractional-default-of-a-plug-in-is-rounded.md)
- [A frame with a number and a word in one column could not be sorted or saved](python-frame-with-a-number-and-a-word-cannot-be-sorted-or-saved.md)
- [A point with a preset ran again without its buffer](python-point-with-a-preset-loses-its-buffer.md)
- [`set` refused the settings of a search](python-row-of-a-search-cannot-be-run-again.md)
- [`set` refused a list or a table that a frame had been grouped by](python-set-refuses-a-list-that-was-grouped-by.md)
- [In Python, a row of a sweep over `coverage` could not be run again](python-row-with-a-varied-coverage-cannot-be-run-again.md)

## The cluster

- [`save` called a damaged run finished and saved](save-calls-a-damaged-run-finished.md)
- [A power loss emptied the tables of fetched runs](fetched-results-are-not-flushed.md)
- [`--last-survivor` on one server made two healthy servers destroy their results](last-survivor-wipes-a-healthy-majority.md)
- [`--trust-this-disk` on an old disk made a good server destroy its results](trust-this-disk-with-old-disk-destroys-results.md)
- [One changed bit in one server's ledger gave wrong figures](damaged-ledger-file-gives-wrong-figures.md)
- [Restarts copied one damaged ledger over the two good ones](restarts-copy-a-damaged-ledger-over-good-ones.md)
- [Losing one disk while another server restarted stopped the cluster for good](one-lost-disk-during-a-restart-stops-the-cluster.md)
- [A server whose etcd was killed sometimes distrusted its own disk](killed-etcd-makes-its-server-distrust-its-disk.md)
- [`--last-survivor` cut a damaged log short, and the servers then disagreed](last-survivor-cuts-a-damaged-log-and-servers-disagree.md)
- [`--last-survivor` could not rescue a server that was rejoining](last-survivor-on-a-rejoining-server-ruins-its-log.md)
- [A disk from the moment of its rejoining lost a result that two good disks held](old-disk-from-a-rejoin-loses-results.md)
- [A machine that was rolled back with its memory made a good server destroy its results](machine-rolled-back-with-memory-loses-results.md)
- [One etcd that hung kept the two good servers waiting for ever](etcd-that-hangs-on-a-damaged-disk-stops-the-cluster.md)
- [After a rescue, one disk from before it stopped the whole cluster](disk-from-before-a-rescue-stops-the-cluster.md)
- [One log that could not be opened kept the two good servers from starting](one-unreadable-log-stops-the-two-good-servers.md)
- [`save` uploaded the files that links led to](save-uploads-files-that-links-name.md)
- [An uploaded flow file ran as a web page](uploaded-flow-file-runs-as-a-page.md)
- [Servers whose ledger was lost deleted their intact stores](lost-ledger-makes-servers-delete-their-stores.md)
- [A second `cluster setup`, started on the same folders, deleted every result](new-setup-on-old-folders-deletes-all-results.md)
- [One start on the wrong folders, put right one server at a time, destroyed every result](wrong-dir-then-right-dir-destroys-all-results.md)
- [A server that was frozen during a delete later deleted results that were saved afterwards](paused-server-repeats-an-old-delete.md)
- [Restoring a team's own etcd from a backup destroyed newer results and revived deleted ones](teams-etcd-from-backup-loses-and-revives-results.md)
- [The last survivor deleted results of which it had the only copy](last-survivor-with-stale-log-destroys-surviving-files.md)
- [A worker simulated a damaged input, and the wrong result was saved](worker-runs-damaged-input-and-saves-the-result.md)
- [A worker saved a result that it had measured from a damaged scenario](worker-saves-a-result-measured-from-a-damaged-scenario.md)
- [An upgrade on a ledger that had gone back denied saved results for good](upgrade-on-a-restored-ledger-denies-saved-results-for-good.md)
- [A server that stalled during a quick restore of a team's etcd denied a saved run](paused-server-denies-a-result-after-a-quick-restore-of-a-teams-etcd.md)
- [The server that had to decide between two databases copied the damaged one if its etcd ended once](deciding-server-whose-etcd-ends-once-copies-the-damaged-leader.md)
- [After a restore, a waiting sweep said that its runs had been deleted or cancelled](waiting-sweep-says-its-runs-were-deleted-after-a-restore.md)
- [`--last-survivor` on another server's disk, or at a new address, wrecked the cluster](last-survivor-under-another-number-wrecks-its-ledger.md)
- [An upgrade served a result that had been deleted while two servers were away](upgrade-serves-a-result-that-was-deleted-while-two-servers-were-away.md)
- [A save just after a restore that the servers had not noticed was confirmed, and then lost](save-after-an-unnoticed-restore-is-confirmed-and-lost.md)
- [Containers on one host counted as separate machines](containers-on-one-host-count-as-machines.md)
- [`cluster server` and `cluster up` destroyed other people's files in `--dir`](server-and-up-destroy-files-in-their-dir.md)
- [`cluster setup` could lose `cluster.toml` in a power loss](setup-files-are-not-flushed.md)
- [A server of another build ended workers of the right build](server-of-another-build-is-admitted.md)
- [After a quick restore of a team's own etcd, healthy servers refused every run](teams-etcd-restored-quickly-wedges-the-servers.md)
- [A result with no sound copy raised no warning, and could not be run again](result-with-no-copy-is-still-called-saved.md)
- [A run's own checkpoints took the room that its result needed](checkpoints-fill-the-room-that-their-result-needs.md)
- [A run that crashed once waited for ever for a worker that took no runs](crashed-run-waits-for-a-worker-that-takes-none.md)
- [A run with 6,000 tags failed on a cluster, and could not be saved](run-with-many-tags-fails-on-a-cluster.md)
- [A save or a submission that arrived late brought back a deleted result](late-requests-undo-later-ones.md)
- [With a team's etcd, a server that had been away denied results after a restore](lone-server-denies-results-after-a-restore.md)
- [A checkpoint that no server stored forgave a run's crashes](unstored-checkpoint-forgives-crashes.md)
- [A peer with another token could fail a run as a wrong scenario](peers-token-is-blamed-on-the-run.md)
- [A server took more headers from a stranger than its limit](strangers-headers-exceed-the-limit.md)
- [White space did not count towards the limit on headers](white-space-escapes-the-limit-on-headers.md)
- [A cluster denied results that only an absent server held](cluster-denies-results-of-absent-servers.md)
- [A deleted result is served while every store that recorded its deletion is absent](deleted-result-is-served-while-its-deletion-is-away.md)
- [Results of an earlier build were denied if their ledger was lost before the upgrade](results-of-an-earlier-build-are-denied-without-their-ledger.md)
- [An earlier build's folder was claimed by whichever cluster started on it first](unmarked-folder-is-claimed-by-another-cluster.md)
- [Asking for a run again deleted its result for good if its copies were only out of reach](asking-again-deletes-a-result-whose-copies-are-away.md)
- [A deleted result's files stayed if the clock had gone back](deleted-files-stay-after-the-clock-goes-back.md)
- [A second rescue stopped the cluster if the clock had gone back since the first](rescue-after-the-clock-goes-back-stops-the-cluster.md)
- [Attaching to a sweep left another sweep's verdicts beside its table](attach-leaves-the-verdicts-of-another-sweep.md)
- [An unheard store brought back a run that had been deleted while it was away](unheard-store-brings-back-a-deleted-run.md)
- [An unheard store deleted a result that had been saved again while it was away](unheard-store-deletes-a-result-saved-again.md)
- [Three of five servers served a deleted result after their team's etcd was restored](three-of-five-servers-miss-a-deletion.md)
- [The page of runs said that there were none while a store was unheard](page-of-runs-says-there-are-none-while-a-store-is-unheard.md)
- [`--cancel` missed the sweep before a command that no cluster answered](cancel-misses-the-sweep-before-an-unanswered-command.md)
- [A result that had been saved again was lost with an earlier record of the same files](result-saved-again-is-lost-with-its-duplicate.md)
- [An unheard store cancelled a sweep that had been submitted again while it was away](unheard-store-cancels-a-sweep-submitted-again.md)
- [A deletion that was made under a fast clock took a result that was saved after it](deletion-under-a-fast-clock-takes-a-later-result.md)
- [A deleted run came back if the cluster went on from the ledger of a server that was unheard](deleted-result-returns-with-a-second-rescue.md)
- [Disks that were given up and then put back deleted a result that was saved in between](given-up-disks-delete-a-result-saved-since.md)
- [A deleted run came back if the quorum was lost before an unheard server returned](deleted-result-returns-after-a-loss-of-quorum.md)
- [A deletion by two of five servers removed a result that the other three saved later](minority-deletes-a-result-that-the-majority-saved-since.md)
- [Servers that are rolled back with their memory deny a result that only an absent server has](servers-rolled-back-with-their-memory-deny-a-result.md)
- [A result that an earlier build had deleted came back if that build's ledger was lost](result-that-an-earlier-build-deleted-returns-with-a-lost-ledger.md)
- [A run of an unknown build gets another id if that build's ledger is lost](run-of-an-unknown-build-gets-another-id-with-a-lost-ledger.md)
- [`--cancel` ended an earlier sweep of the folder that had become somebody else's](cancel-ends-somebody-elses-sweep.md)
- [A folder that was saved again after an upgrade was listed twice](folder-saved-again-after-an-upgrade-is-listed-twice.md)
- [After an old disk was trusted, the absent server's return stopped the cluster for good](absent-server-with-another-history-stops-the-cluster.md)
- [A returning deletion of a queued run took the result that the run had got since](deletion-of-a-queued-run-takes-its-later-result.md)
- [A replaced disk that was put back deleted a result that had been saved again](replaced-disk-deletes-a-result-saved-again.md)
- [A result was lost if an earlier build had been started on its store without a ledger](earlier-build-sets-a-renewed-record-aside.md)
- [A disk that was put back cancelled a sweep that had been submitted again](replaced-disk-cancels-a-sweep-submitted-again.md)
- [A leader that woke appended its history to that of a trusted old disk](old-disk-goes-on-in-the-absent-servers-term.md)
- [Two trusted old disks waited for ever beside a later snapshot](two-trusted-old-disks-wait-beside-a-later-snapshot.md)
- [A server gave up its vote to a quorum that counted on a silent server's member of another history](silent-servers-member-makes-a-false-quorum.md)
- [A trusted old disk won the election although the good one was back](trusted-old-disk-wins-an-election-beside-the-good-one.md)
- [A server that was started just after a kill found its folder still locked, and ended](restarted-server-finds-its-folder-still-locked.md)
- [A learner waited for its vote while the leader had skipped part of its log](learner-waits-behind-a-leader-that-skipped-its-log.md)
- [A store whose records could not be opened counted as empty, and its results were denied](store-that-cannot-be-listed-counts-as-empty.md)
- [A leader that had skipped part of a long log was copied to a server that started late](leader-that-skipped-its-log-is-copied-to-a-late-server.md)
- [A leader that has skipped part of a long log is copied to an empty disk, and outvotes the sound one](leader-that-skipped-its-log-is-copied-to-an-empty-disk.md)
- [`save` measured a run without its scenario after one failed read](save-measures-a-run-without-a-scenario-that-it-fails-to-read.md)
- [The scrub hid a record that it could not open, and a saved result was then denied](scrub-hides-a-record-that-it-cannot-open.md)
- [`save` left out subfolders and hidden files without a word](save-leaves-out-subfolders-without-a-word.md)
- [`runs fetch` succeeded for a sweep that was only partly submitted](fetch-of-a-partly-submitted-sweep-succeeds.md)
- [A sweep that was only partly submitted is listed as ended](partly-submitted-sweep-is-listed-as-ended.md)
- [A slow server of an upgrade ended the dispute of a deleted result](slow-server-of-an-upgrade-ends-the-dispute-of-a-deleted-result.md)
- [A sweep that was given just after an unnoticed restore was taken by its earlier deletion](sweep-given-after-an-unnoticed-restore-is-taken-by-its-earlier-deletion.md)
- [A server that had been away said that it lacked no file, although it did](server-reports-what-it-lacked-before-it-was-away.md)
- [One record that could not be opened stopped a server's repairs](one-record-that-cannot-be-opened-stops-a-servers-repairs.md)
- [An added server got a made-up name for its machine](added-server-gets-a-made-up-machine-name.md)
- [Deleting a sweep exited with 2 if one answer was lost](deleting-a-sweep-exits-with-2-if-one-answer-is-lost.md)
- [A deletion took a result that was reused after a rollback with memory](deletion-takes-a-result-reused-after-a-rollback-with-memory.md)
- [A new server that failed to start kept restarted servers out](failed-start-of-a-new-server-keeps-restarted-servers-out.md)
- [The first servers forgot the added ones when they lost their disks](first-servers-with-empty-disks-forget-the-added-ones.md)
- [One kill during a removal stopped the cluster](kill-during-a-removal-stops-the-cluster.md)
- [A lost server of three could be neither removed nor replaced](lost-server-of-three-can-be-neither-removed-nor-succeeded.md)
- [Nobody took the new files of a full server](nobody-takes-new-files-for-a-full-server.md)
- [A loss of power during a removal left the servers waiting for ever](power-loss-during-a-removal-leaves-servers-waiting-for-ever.md)
- [A refused deletion of a large sweep deleted 500 results](refused-deletion-of-a-large-sweep-deletes-500-results.md)
- [A removal beside one full disk stopped the cluster](removal-beside-one-full-disk-stops-the-cluster.md)
- [A removal or a repair left saved results on one machine](removal-leaves-saved-results-on-one-machine.md)
- [A removal trusted what a server had said before it lost its disk](removal-trusts-what-a-server-said-before-it-lost-its-disk.md)
- [After a restore, `remove-server` removed another server](remove-server-removes-another-server-after-a-restore.md)
- [The removal of the newest server skipped every check](removing-the-newest-server-skips-every-check.md)
- [A second try at an earlier ledger doubled the results](second-try-at-an-earlier-ledger-doubles-the-results.md)
- [Servers that upgraded together stopped each other's ledger readers](servers-that-upgrade-together-stop-each-others-ledger-readers.md)
- [A slow deletion took a result that was made after it had looked](slow-delete-takes-a-result-made-after-it-looked.md)
- [A token that ended in white space locked every client out](token-that-ends-in-white-space-locks-every-client-out.md)
- [An upgrade dropped the ledger's last write](upgrade-drops-the-ledgers-last-write.md)
- [A cluster gave each batch of automatic seeds a final verdict](cluster-gives-each-batch-of-automatic-seeds-a-final-verdict.md)
- [A cluster's report named other causes than the command](clusters-report-names-other-causes-than-the-command.md)
- [`cluster up` on a copy of a folder used the original cluster](up-on-a-copy-of-a-folder-uses-the-original-cluster.md)
- [One write as the second machine died stopped every read](write-as-the-second-machine-dies-stops-all-reads.md)
- [Half of the servers, with old disks, denied saved results](half-of-the-servers-with-old-disks-deny-saved-results.md)
- [A removal never ended while the first server could not run etcd](removal-never-ends-while-the-first-server-is-full.md)
- [Backup attempts piled up until a run could not be committed](backup-attempts-pile-up-until-a-run-cannot-be-committed.md)
- [A command stayed with a server whose disk hung](command-waits-for-ever-at-a-server-whose-disk-hangs.md)
- [A deleted run returns after its witnesses have restarted](deleted-run-returns-after-its-witnesses-restart.md)
- [A deletion took the inputs of results in an unread ledger](deletion-before-a-late-ledger-takes-earlier-results-inputs.md)
- [A deletion took results that a confirmed sweep had yet to renew](deletion-takes-results-that-a-confirmed-sweep-has-yet-to-renew.md)
- [Forgetting a sweep ruined a run that another wanted](forgetting-a-sweep-ruins-a-run-that-another-wants.md)
- [A ledger that was read late deleted a run whose double had been deleted](late-ledger-deletes-a-run-whose-double-was-deleted.md)
- [Lost backup attempts failed a run that was handed back](lost-backups-fail-a-run-that-is-handed-back.md)
- [On one machine, a lost server could not be removed once another had an empty disk](lost-server-on-one-machine-stays-once-the-first-has-an-empty-disk.md)
- [A `--metrics-only` sweep dropped the tables of an earlier sweep](metrics-only-sweep-drops-the-tables-of-an-earlier-sweep.md)
- [Other users could list a server's folder](other-users-can-list-a-servers-folder.md)
- [A run was called saved although the cluster held no tables](run-is-called-saved-though-the-cluster-holds-no-tables.md)
- [A run that fitted failed on fifty busy workers](run-that-fits-fails-on-fifty-busy-workers.md)
- [A run that was too large for small workers never reached the large one](run-too-large-for-small-workers-never-reaches-the-large-one.md)
- [Runs failed while the holders of their input were away](runs-fail-while-the-holders-of-their-input-are-away.md)
- [`save` stored a broken bundle if a file grew meanwhile](save-stores-a-broken-bundle-if-a-file-grows-meanwhile.md)
- [A stale ledger counted as the latest while the others were unread](stale-ledger-counts-as-latest-while-the-others-are-unread.md)
- [Stores that ran out of inodes could delete nothing](stores-that-run-out-of-inodes-can-delete-nothing.md)
- [A worker filled its disk with old inputs and stalled](worker-fills-its-disk-with-old-inputs-and-stalls.md)
- [The workers of a full server never got a run](workers-of-a-full-server-never-get-a-run.md)
- [One disk that was lost during an upgrade dropped two sound ledgers](one-disk-lost-during-an-upgrade-drops-two-sound-ledgers.md)
- [A sweep's listing showed another sweep's values](a-sweeps-listing-shows-another-sweeps-values.md)
- [Cancelling the rerun of a lost result destroyed the copies that turned up](cancelled-rerun-destroys-the-copy-that-turns-up.md)
- [A result that a fetch had found damaged was reused](damaged-result-is-reused-until-the-next-pass-over-the-store.md)
- [A deletion took a result that was made after a rollback of memory and clocks](deletion-takes-a-result-made-after-a-rollback-of-memory-and-clocks.md)
- [A first server that could not write its file forgot the added ones](first-server-that-cannot-write-its-file-forgets-the-added-ones.md)
- [A cluster that had grown from one machine called its earlier results unsaved](grown-cluster-calls-its-earlier-results-unsaved.md)
- [The HTTP API answered bad requests in plain text](http-api-answers-bad-requests-in-plain-text.md)
- [A sweep with `--metrics-only` dropped the tables of one that was submitted at the same instant](metrics-only-sweep-at-the-same-instant-drops-anothers-tables.md)
- [A sweep with `--metrics-only` waited for another command's tables](metrics-only-sweep-waits-for-anothers-tables.md)
- [New keys took a cluster from five copies to three](new-keys-drop-the-number-of-copies.md)
- [A new server behind a firewall stopped the cluster](new-server-behind-a-firewall-stops-the-cluster.md)
- [One cut link kept restarted servers out](one-cut-link-keeps-restarted-servers-out.md)
- [One write beside two full disks stopped every fetch](one-write-beside-two-full-disks-stops-every-fetch.md)
- [A server was removed although its earlier ledger had not been read](removal-ignores-an-unread-earlier-ledger.md)
- [A server that returned after a restore expelled the working ones](removed-server-that-returns-after-a-restore-expels-the-others.md)
- [A restored folder with a damaged `pulse` was called another fabric's](restored-folder-with-a-damaged-pulse-is-called-foreign.md)
- [A result whose long scenario was lost was reused](result-whose-long-scenario-is-lost-is-never-made-again.md)
- [A save hung on a server whose fsync hung](save-hangs-on-a-disk-whose-fsync-hangs.md)
- [`save` left out a run's reruns](save-leaves-out-the-reruns.md)
- [`save` merged files whose names were not UTF-8](save-merges-files-whose-names-are-not-utf-8.md)
- [`cluster status` called a server whose disk was full down](status-calls-a-full-server-down.md)
- [The token alone got a certificate into etcd](token-alone-gets-a-certificate-into-etcd.md)
- [An upgrade took in a sweep that was damaged in one ledger](upgrade-takes-in-a-damaged-sweep.md)
- [An upgraded server could not start if `store` or `etcd` was a volume](upgraded-server-cannot-start-if-its-store-is-a-volume.md)
- [A waiting command hung once its servers had been replaced](waiting-command-hangs-once-its-servers-are-replaced.md)
- [Busy servers never recovered from a pause](busy-servers-never-recover-from-a-pause.md)
- [Cancelling a sweep that had ended hid its verdict](cancelling-an-ended-sweep-hides-its-verdict.md)
- [`cluster down` missed its Slurm tasks after the token was changed](down-misses-slurm-tasks-after-a-new-token.md)
- [The windows of one sampled `run` took every free core](interactive-windows-take-every-free-core.md)
- [One small worker failed every split run](one-small-worker-fails-every-split-run.md)
- [A fetch that had been cut short could not be repeated](repeated-fetch-is-refused-after-a-full-disk.md)
- [A restart of the only large worker failed every run that needed it](restart-of-the-large-worker-fails-the-whole-queue.md)
- [A run stored no checkpoints on servers that were added after it began](run-stores-no-checkpoints-on-servers-added-after-it-began.md)
- [A sampled run that fitted its worker failed for memory on many cores](sampled-run-that-fits-fails-for-memory-on-a-worker-with-many-cores.md)
- [The Slurm script of an earlier release was taken for a user's file](slurm-script-of-95afe40e-is-taken-for-a-users-file.md)
- [A cluster refused a sweep that varied a long value](sweep-that-varies-a-long-value-is-refused-by-a-cluster.md)
- [`cluster down` cancelled the Slurm workers of another cluster](new-cluster-takes-the-slurm-tasks-of-a-renamed-folder.md)
- [Old images of the first servers overruled the working cluster](old-images-of-the-first-servers-overrule-the-working-cluster.md)
- [A replaced server could not join a cluster that had grown before its upgrade](replaced-server-cannot-join-a-cluster-that-grew-before-its-upgrade.md)
- [A restart after a restore let a later disk expel servers](restart-after-a-restore-lets-a-later-disk-expel-servers.md)
- [Restored servers and a later disk waited for each other](restored-servers-and-a-later-disk-wait-for-each-other.md)
- [An upgraded cluster that had grown split in two](upgraded-cluster-that-had-grown-splits-in-two.md)
- [`add-server` signed with the key of a server that had never joined](add-server-signs-with-the-key-of-a-server-that-never-joined.md)
- [A cluster in a copied folder cancelled the original's Slurm tasks](cluster-in-a-copied-folder-cancels-the-originals-slurm-tasks.md)
- [`cluster down` by another user hid the Slurm tasks from their owner](down-by-another-user-hides-the-slurm-tasks-from-their-owner.md)
- [A download with a flipped bit ended its command](download-that-is-damaged-on-its-way-ends-a-command.md)
- [`runs fetch ID...` fetched nothing if one of the runs was deleted](fetch-by-ids-gives-nothing-if-one-is-deleted.md)
- [A split run failed for its size if one follower was busy for a moment](follower-that-was-busy-for-a-moment-fails-a-split-run.md)
- [Two followers that could not reach each other failed a split run](followers-that-cannot-reach-each-other-fail-a-split-run.md)
- [A later disk expelled a restored server that was restarting](later-disk-expels-a-restored-server-that-restarts.md)
- [An old image of the first server counted without catching up](old-image-of-the-first-server-counts-without-catching-up.md)
- [Old images gave way to the later list with the only copies of their results](old-images-give-way-with-the-only-copies.md)
- [After one crash on the large worker, a small worker used up a run's tries](one-crash-lets-a-small-worker-use-up-a-runs-tries.md)
- [Servers whose list was overruled ended with the only copies of their results](overruled-servers-end-with-the-only-copies.md)
- [A removed server's certificate stayed valid](removed-servers-certificate-stays-valid.md)
- [A repeated fetch made a second copy of a run, after another was deleted](repeated-fetch-doubles-runs-after-a-deletion.md)
- [A run that got its tables was committed twice, and its fetch could not be repeated](repeated-fetch-is-refused-once-a-run-gets-its-tables.md)
- [A later disk expelled the servers of a rescued cluster](restart-after-a-rescue-lets-a-later-disk-expel-the-survivors.md)
- [A restart of the servers failed every run that waited for the large worker](restarted-servers-forget-the-large-worker-and-fail-the-queue.md)
- [Saving a run again with fewer reruns replaced the saved ones](saving-again-with-fewer-reruns-replaces-the-saved-ones.md)
- [After a second restore, a later disk expelled servers that an operator had trusted](second-restore-lets-a-later-disk-expel-trusted-servers.md)
- [A server from before a restore took the place of a working one with its number](server-from-before-a-restore-takes-the-place-of-a-working-one.md)
- [Slurm's tasks kept an old program after an upgrade](slurm-keeps-an-old-program.md)
- [A helper that was too small for a run's windows was sent them again at once](small-helper-is-sent-the-same-windows-for-ever.md)
- [A split run's leader was refused by the estimate for the whole run](split-runs-leader-is-refused-by-the-whole-runs-estimate.md)
- [Servers that stalled as they started let a deletion take a confirmed result](stalled-servers-let-a-deletion-take-a-confirmed-result.md)
- [Repeated stalls of etcd kept a run from ever ending](stalls-of-etcd-keep-a-run-from-ending.md)
- [A sweep whose scenarios were on absent servers held up every other](sweep-whose-scenarios-are-away-holds-up-the-queue.md)
- [Two old disks that were once trusted expelled three working servers](two-old-disks-that-were-once-trusted-expel-three-working-servers.md)
- [A waiting command exited with 2 in a rolling upgrade](waiting-command-exits-with-2-in-a-rolling-upgrade.md)
- [The windows of one sampled `run` suspended every run of another owner](windows-suspend-every-run-of-another-owner.md)
- [A cluster judged automatic seeds as if their number had been fixed](cluster-judges-automatic-seeds-as-fixed.md)
- [`runs fetch` left a stale verdict, and part of a sweep read as whole](fetch-leaves-a-stale-verdict-and-no-plan.md)
- [`run --cluster --json` printed nothing after Ctrl-C](interrupted-run-on-a-cluster-prints-no-json.md)
- [A replaced server worked beside its replacement](replaced-server-works-beside-its-replacement.md)
- [Two saves of one run at once lost saved reruns](two-saves-at-once-lose-saved-reruns.md)
- [A sweep that was handed over failed before its files arrived](handed-over-sweep-fails-before-its-files-arrive.md)
- [A removed server with an earlier release's folder never ended](removed-server-with-an-earlier-folder-never-ends.md)
- [A server that was removed after a restore was not revoked](server-removed-after-a-restore-is-not-revoked.md)
- [Servers that were added before an upgrade never handed over](servers-added-before-an-upgrade-never-hand-over.md)
- [Followers that came free one by one failed a split run that fitted them](followers-that-come-free-one-by-one-fail-a-split-run.md)
- [`runs list` hung on one silent connection, although every server was healthy](runs-list-hangs-on-one-silent-connection.md)
- [A fetch of a sweep with a deleted run gave a whole verdict](fetch-of-a-sweep-with-a-deleted-run-gives-a-whole-verdict.md)
- [An unknown run stopped a fetch while a server was down](unknown-run-stops-a-fetch-while-a-server-is-down.md)
- [A fetch relabelled runs of fixed seeds as automatic](fetch-relabels-fixed-seeds-as-automatic.md)
- [Deleting a sweep after an upgrade left the results that it had before](deleting-a-sweep-after-an-upgrade-leaves-its-earlier-results.md)
- [An empty first server with its first file answered as a cluster of its own](empty-first-server-with-its-first-file-answers-alone.md)
- [The token in a removed server's file still opened the API](removed-servers-token-still-opens-the-api.md)
- [A result was reused just after a fetch had found no sound copy of it](result-with-unnoticed-damage-is-not-simulated-again.md)
- [A save that was tried on two servers and raced two others lost reruns](save-that-races-two-others-loses-reruns.md)
- [Servers that were added before an upgrade did not exit after a restore](servers-added-before-an-upgrade-never-exit.md)
- [A server with an older etcd never came up, and `status` did not say why](servers-with-an-older-etcd-never-join.md)
- [A server with an empty disk gave a removed one the hand-over key](empty-server-gives-a-removed-one-the-hand-over-key.md)
- [A server with an old or empty disk trusted a removed server's file](old-disk-trusts-a-removed-servers-file.md)
- [A sweep that was handed over failed if another departing server had its files](handed-over-sweep-fails-if-another-server-has-its-files.md)
- [A move during a short outage of the servers lost the run's work](a-move-during-a-short-outage-loses-the-runs-work.md)
- [A run that took turns with another owner's never ended](a-run-that-takes-turns-never-ends.md)
- [A run was handed on although no server had room for its checkpoint](a-run-is-handed-on-without-room-for-its-checkpoint.md)
- [A run moved to a broken machine again and again](a-run-moves-to-a-broken-machine-again-and-again.md)
- [The test of a partial fetch raced with its run](test-of-a-partial-fetch-races-with-its-run.md)
- [A sampled run was called too large without a try on one core](sampled-run-is-too-large-before-its-pass-begins.md)
- [An outage in the middle of a move counted as two losses](an-outage-during-a-move-counts-twice.md)
- [An earlier look of automatic seeds kept its answer on a cluster's page](an-earlier-look-of-automatic-seeds-keeps-its-answer.md)
- [`cluster status` ignored `FABRIC_BENCH_CLUSTER`](cluster-status-ignores-the-variable.md)
- [One full server left the workers that call it idle](one-full-server-leaves-a-worker-idle.md)
- [A fetch failed if its server dropped a spare copy at that moment](fetch-fails-while-a-server-drops-a-spare-copy.md)
- [An added server counted as another machine if the names looked like UUIDs](added-server-counts-as-another-machine-if-the-names-look-like-uuids.md)
- [A backup of running servers lacked old results](backup-of-running-servers-lacks-old-results.md)
- [Repeating an earlier release's sweep dropped its table](changelogs-step-for-a-sweeps-page-simulates-all-again-and-drops-its-table.md)
- [Commands sent the token to a removed server's certificate](commands-send-the-token-to-a-removed-servers-certificate.md)
- [A copied file made one machine count as two](copied-file-makes-one-machine-count-as-two.md)
- [A deleted run is served again after a rescue](deleted-run-is-served-again-after-a-rescue.md)
- [An earlier release's designs could be neither finished nor judged again](earlier-releases-designs-can-be-neither-finished-nor-judged-again.md)
- [`runs fetch` took another save of a run for the one that was asked for](fetch-takes-another-save-of-the-run-for-the-one-asked-for.md)
- [A dead server's files were never copied again](files-of-a-dead-server-are-never-copied-again.md)
- [The files of a result that was never committed could never be deleted](files-of-a-result-that-was-never-committed-can-never-be-deleted.md)
- [A full server stayed out for good, although every run was deleted](full-server-stays-out-for-good-although-every-run-is-deleted.md)
- [The hand-over key was readable by other users](hand-over-key-is-readable-by-other-users.md)
- [`init --force` could not begin a cluster that had replaced a server](init-force-cannot-begin-a-cluster-that-has-replaced-a-server.md)
- [New keys left a permit with which `init` began an empty cluster](new-keys-leave-a-permit-with-which-init-begins-an-empty-cluster.md)
- [An old `cluster.toml` could not fetch once its servers were full](old-cluster-file-cannot-fetch-once-its-servers-are-full.md)
- [One server with the old token ended workers and commands](one-server-with-the-old-token-ends-workers-and-commands.md)
- [Records used up the reserve of full stores, and then nothing could be deleted](records-use-up-full-stores-reserve-and-then-nothing-can-be-deleted.md)
- [A refused fetch left other runs in the folder, and removed its verdict](refused-fetch-leaves-other-runs-in-the-folder-and-removes-its-verdict.md)
- [A removed server's certificate kept its connections to etcd](removed-servers-certificate-keeps-its-connections-to-etcd.md)
- [A removed server's file still opened the team's etcd](removed-servers-file-still-opens-the-teams-etcd.md)
- [A copy of a server's file could fetch a key that outlasted its removal](removing-a-server-does-not-shut-out-a-copy-of-its-file.md)
- [Restored servers with read-only files denied an added server's results](restored-servers-with-read-only-files-deny-the-added-servers-results.md)
- [No program could fetch a result without tables after an upgrade](results-without-tables-are-out-of-reach-after-an-upgrade.md)
- [`--resume` went to an older folder once one was deleted](resume-goes-to-an-older-folder-once-one-was-deleted.md)
- [`run --resume DIR` never finished an earlier release's folder](resuming-an-earlier-releases-folder-says-its-finished-runs-did-not-finish.md)
- [`save` left out linked results and those without tables in silence](save-leaves-out-linked-and-tableless-results-in-silence.md)
- [A server with its old file gave results to the old token](server-with-its-old-file-gives-results-to-the-old-token.md)
- [Stores that were not mounted served the ledger from before an upgrade](stores-that-are-not-mounted-serve-the-ledger-from-before-an-upgrade.md)
- [A sweep that waited through an upgrade ran twice, with two answers](sweep-that-waits-through-an-upgrade-runs-twice-with-two-answers.md)
- [`sweeps attach` gave an earlier estimate a sure and wrong pass](sweeps-attach-gives-an-earlier-estimate-a-sure-and-wrong-pass.md)
- [Replacing servers with empty ones during an upgrade lost results](upgrade-by-replacing-servers-one-at-a-time-loses-results.md)
- [A displaced run lost its worker to windows](displaced-run-loses-its-worker-to-windows.md)
- [A fetch gave up the rest if a run was deleted meanwhile](fetch-gives-up-the-rest-if-a-run-is-deleted-meanwhile.md)
- [Another release under the Python package's workers failed queued runs](installing-another-release-under-pythons-workers-fails-queued-runs.md)
- [An interactive run had a large run killed without a checkpoint](interactive-run-evicts-a-large-run-without-a-checkpoint.md)
- [An interactive run waited if two owners' sweeps overlapped](interactive-run-waits-if-two-owners-sweeps-overlap.md)
- [A run bounced between equal workers that only helped](large-run-bounces-between-idle-workers.md)
- [Large runs starved behind a sweep of small ones](large-runs-starve-behind-a-sweep-of-small-ones.md)
- [A long run at full coverage failed at its commit](long-run-at-full-coverage-fails-at-its-commit.md)
- [One kill failed a run that held half of its worker's memory](one-kill-fails-a-run-that-holds-half-its-workers-memory.md)
- [One kill left a worker's cores idle for ten minutes](one-kill-leaves-a-workers-cores-idle-for-ten-minutes.md)
- [One machine with a full disk used up a run's tries](one-machine-with-a-full-disk-uses-up-a-runs-tries.md)
- [A run that had gone on with packets kept its worker](run-that-goes-on-with-packets-keeps-its-worker.md)
- [A run with automatic seeds could not be repeated on a cluster](run-with-automatic-seeds-cannot-be-repeated-on-a-cluster.md)
- [Runs at full coverage that took turns never got on](runs-at-full-coverage-that-take-turns-never-get-on.md)
- [A Slurm task that waited for the servers was not requeued](slurm-task-that-waits-for-the-servers-is-not-requeued-at-its-time-limit.md)
- [A preempted Slurm worker took no checkpoint](slurm-worker-that-is-preempted-takes-no-checkpoint.md)
- [Smaller faults of the queue](smaller-faults-of-the-queue.md)
- [Split runs filled every slot, and starved other owners](split-runs-fill-every-slot-and-starve-other-owners.md)
- [A stopped sampled run began its windows, and waited for them](stopped-sampled-run-begins-windows-and-waits-for-them.md)
- [Stopping a follower counted as a lost worker](stopping-a-follower-counts-as-a-lost-worker.md)
- [A worker that knew only a full server held its runs](worker-that-knows-only-a-full-server-holds-its-runs.md)
- [A refused resume of designs moved the first design's runs](refused-resume-of-designs-takes-the-first-designs-runs-apart.md)
- [A repeated fetch overwrote a changed table of a result without tables](repeated-fetch-overwrites-a-changed-table-of-a-metrics-only-result.md)
- [An upgrade made every server hold a large scenario once for each run](upgrade-makes-every-server-hold-a-large-scenario-once-for-each-run.md)
- [A run on a cluster was refused only after it had removed a local folder's verdict](refused-run-on-a-cluster-removes-a-local-folders-verdict.md)
- [A run that waited for memory stopped every other sweep on its worker](run-that-waits-for-memory-stops-every-other-sweep-on-its-worker.md)
- [A run waited a minute for memory beside an idle worker](run-waits-a-minute-for-memory-beside-an-idle-worker.md)
- [SIGUSR1 to all of a worker's processes crashed its runs](sigusr1-to-all-of-a-workers-processes-crashes-its-runs.md)
- [Runs that another program killed for memory failed for good](runs-that-another-program-kills-for-memory-fail.md)
- [A backup lacked results if servers were added while it ran](backup-lacks-results-if-servers-are-added-while-it-runs.md)
- [The copies that were made for an absent server stayed for a day, if the servers had had new disks](stand-in-copies-stay-for-a-day-after-servers-got-new-disks.md)

## The live fabric

- [Another payload under a known key was told `delivered`](other-payload-under-known-key-called-delivered.md)
- [Repeating a `send` of over 100,000 messages delivered them all twice](repeated-send-delivers-everything-twice.md)
- [A `send` that repeated a pending key on its connection got no outcome](repeated-key-on-one-connection-never-ends.md)
- [Closed connections kept all 128 places of a NIC](closed-connections-lock-clients-out.md)
- [A message that had arrived was told `failed`, with no fault](message-fails-in-a-healthy-fabric.md)
- [With two queue pairs, a message failed once a later one overtook it](crossing-message-fails-with-two-queue-pairs.md)
- [When a part that was cut off returned, the healthy rest dropped packets](leap-drops-packets-on-healthy-links.md)
- [`live down` now and then recorded a fault that never was](down-records-a-fault-now-and-then.md)
- [`send` and `recv` waited for ever for a NIC that was paused](send-and-recv-ignore-wait-when-nic-is-paused.md)
- [`live up` and `live down` destroyed a user's files](live-up-and-down-destroy-users-files.md)
- [`recv --out` overwrote payloads that it had saved](recv-out-overwrites-saved-payloads.md)
- [A clean `down` and `up` reset the record's counters](down-and-up-zero-the-counters.md)
- [Restarting a node erased a pause that was under way](killed-node-hides-an-overlong-pause.md)
- [`check` called delivered messages lost after a host had lost its disk](check-calls-delivered-messages-lost.md)
- [`live up` chose a pause bound that it could not keep](live-up-picks-a-pause-bound-it-breaks.md)
- [On several machines, a star kept every copy of a journal on one disk](all-backups-share-the-hosts-machine.md)
- [A rolled-back NIC served its old inbox while the host that knew better was down](old-inbox-served-while-sender-is-down.md)
- [A replaced NIC that woke up overwrote all three backups](zombie-nic-overwrites-all-backups.md)
- [A NIC that returned with its leaf on empty disks took itself for new](restarted-nic-reuses-its-queue-pairs.md)
- [Putting back a backup's latest folder did not mend a NIC](restored-backup-is-ignored.md)
- [Three old disks undid a delivery, an `ack` and an `accepted`](three-old-disks-give-wrong-answers.md)
- [A key was told `failed`, and later `delivered`](failed-message-later-delivered.md)
- [One dead leaf stopped the hosts of a fabric with two planes](one-dead-plane-stops-a-two-plane-fabric.md)
- [An accepted message never ended while its sender's leaf was dead](accepted-message-never-ends-without-leaf.md)
- [A rolled-back sender passed its receiver's check once its new messages had failed](rolled-back-sender-escapes-its-peers-check.md)
- [A leaf with the disk of an earlier fabric stopped a healthy NIC](leaf-disk-of-an-earlier-fabric-stops-a-nic.md)
- [In a live fabric, a NIC's restart failed or lost the scenario's messages](live-load-is-not-resent-after-restart.md)
- [Messages failed because their keepalives waited in a slow receiver](keepalive-waits-in-a-slow-receiver.md)
- [`recv` with an earlier fabric's folder drained the inbox of a later one](old-folder-drains-a-new-fabrics-inbox.md)
- [Several `live up` at once spoiled a new fabric](two-ups-at-once.md)
- [A node at time zero held up a fabric that had already run](node-at-time-zero-waits-for-ever.md)
- [Without the lossless watchdog, a client's message failed while it waited in a queue](queued-message-fails-without-the-lossless-watchdog.md)
- [Two lost disks took back a `failed` that no leaf had heard of](failed-is-undone-by-two-lost-disks.md)
- [A live message failed behind data at a lossless CNP priority](message-fails-behind-data-at-a-lossless-cnp-priority.md)
- [A dropped live message waited for an unrelated slow receiver](dropped-message-waits-for-an-unrelated-slow-receiver.md)
- [A NIC that was stuck on its event log still answered greetings](stuck-nic-answers-greetings.md)
- [Live fabrics with the same options were taken for each other](fabrics-with-the-same-options-look-alike.md)
- [`live down` ended the nodes and then refused](live-down-ends-the-nodes-and-then-refuses.md)
- [A live record named no build](live-record-names-no-build.md)
- [A replaced NIC won back a leaf and backups that had lost their disks](replaced-nic-wins-back-emptied-backups.md)
- [A receiver discarded the first part of a message that was only held up](receiver-discards-part-of-a-waiting-message.md)
- [A live fabric's load was delivered again after old disks, while the nodes that knew better were down](load-is-delivered-again-after-old-disks.md)
- [A live message failed with every node up while backups were slow to write](message-fails-while-backups-write.md)
- [A replaced node that seemed to have kept a link delivered the load again](replaced-node-seems-to-have-kept-a-link.md)
- [A rack that ran on beside its replacement delivered the load again](rack-that-runs-on-beside-its-replacement-delivers-the-load-again.md)
- [A NIC that restarted while a plane was dead served nobody](restart-beside-a-dead-plane-stalls-a-nic.md)
- [A limit: a change is lost if every disk that knew of it is rolled back together](every-disk-that-knew-is-rolled-back-together.md)
- [A live fabric with a load never started if two hosts had a cable between them](live-hosts-with-a-direct-cable-never-start.md)
- [A replaced NIC served an old inbox after it had met a restarted leaf for the first time](replaced-nic-trusts-a-leaf-that-it-meets-late.md)
- [A leaf that knew only a successor's epoch vouched for the NIC that it had replaced](leaf-that-knows-only-a-later-epoch-vouches-for-a-replaced-nic.md)
- [A backup forgot a new NIC's epoch before a leaf had heard of it, and an accepted message was overwritten](backup-forgets-an-epoch-before-a-leaf-hears-of-it.md)
- [A NIC that outbid its successor accepted a message which the successor then overwrote](message-of-an-outbid-epoch-is-accepted-and-overwritten.md)
- [A NIC said that every copy of its journal was lost, when another process had only written more](nic-calls-copies-lost-that-another-process-has-extended.md)
- [Backups that had all forgotten a NIC's successor vouched for the first process, although a leaf knew better](backups-that-forgot-a-successor-vouch-for-a-replaced-nic.md)
- [`live down` took a folder that it could not search for a lost disk](live-down-takes-an-unreadable-folder-for-a-lost-disk.md)
- [`send` and `recv` took another host for one that was named `host-N`](send-and-recv-take-another-host-for-a-named-one.md)
- [`recv --after` freed messages that nobody had seen](recv-after-frees-messages-that-nobody-saw.md)
- [A `send` that was refused delivered messages and did not say so](refused-send-delivers-messages-without-a-word.md)
- [The `recv` that followed a killed one could exit with 2](recv-after-a-killed-recv-is-refused.md)
- [The Python client repeated too large a payload for ever](python-client-repeats-a-large-payload-for-ever.md)
- [`send` and `recv` ignored `--wait` when the machine of their NIC was off](send-ignores-wait-when-the-nics-machine-is-off.md)
- [`live down` took an old copy of a journal when it could not read the latest](live-down-takes-an-old-copy-when-the-latest-cannot-be-read.md)
- [A `recv` that was done could exit with 2 after a later `ack`](recv-that-is-done-exits-with-2-after-a-later-ack.md)
- [The Python client freed messages that had been sent to no client](python-receive-after-frees-messages-sent-to-nobody.md)
- [The Python client ignored its `patience` once it was connected](python-client-ignores-patience-while-connected.md)
- [An idle `recv` waited 30 s longer than `--wait` for a machine that was off](idle-recv-waits-30-s-longer-than-wait.md)
- [Dropped Python clients kept their connections, and locked others out of a NIC](dropped-python-clients-keep-their-connections-and-lock-the-nic.md)
- [A Python client that had been stopped had no patience left for its NIC](python-client-that-was-stopped-has-no-patience-left.md)
- [A client's patience started again when a stopped NIC was killed](python-clients-patience-starts-again-when-a-stopped-nic-is-killed.md)
- [The Python client read a payload as a reply after a failed write](python-client-reads-a-payload-as-a-reply-after-a-failed-write.md)
- [Open: messages to one host of a live fabric stayed pending after a one-way partition](live-messages-stay-pending-after-a-one-way-partition.md)
- [A host without a link stopped every NIC after `down` and `up`](host-without-a-link-stops-every-nic-after-down-and-up.md)
- [A live folder of 9a084fb was called corrupt](live-folder-of-9a084fb-is-called-corrupt.md)
- [A live load within one rack differed from the measuring run](live-load-within-a-rack-differs-from-the-measuring-run.md)
- [A live NIC died in silence when its plug-in failed](live-nic-dies-in-silence-when-its-plug-in-fails.md)
- [Swift's messages stayed pending for minutes after an outage](live-swift-messages-stay-pending-after-an-outage.md)
- [A long RTO made messages fail after a quick restart](long-rto-fails-messages-after-a-quick-restart.md)
- [A message over a link with bit errors never ended](message-over-a-link-with-bit-errors-never-ends.md)
- [Other users could read a live fabric's messages](other-users-can-read-a-live-fabrics-messages.md)
- [The Python client delivered part of an array](python-client-delivers-part-of-an-array.md)
- [The Python client drained another fabric's inbox](python-client-with-an-old-folder-drains-another-fabric.md)
- [A slow link or a slow NIC made live nodes hang up on each other](slow-link-or-slow-nic-makes-live-nodes-hang-up.md)
- [An upgrade misread the plan and ruined the fabric](upgrade-misreads-the-plan-and-ruins-the-fabric.md)
- [An upgrade replayed a load against another schedule](upgrade-replays-a-load-against-another-schedule.md)
- [Each `live down` counted a long load's unsent messages again](each-down-counts-a-long-loads-unsent-messages-again.md)
- [Each `live down` listed the whole load again](each-live-down-lists-the-whole-load-again.md)
- [`live up` ignored a changed address or silence](live-up-ignores-a-changed-address-or-silence.md)
- [`live up` took a node that was being killed for running](live-up-takes-a-node-that-is-being-killed-for-running.md)
- [A node's folder from before an upgrade was misread](node-folder-from-before-an-upgrade-is-misread.md)
- [A restarted rack failed its load as its clock leapt](restarted-rack-fails-its-load-as-its-clock-leaps.md)
- [A rolled-back NIC served while the leaf that knew better was down](rolled-back-nic-serves-while-its-leaf-is-down.md)
- [A client's message was paced below one packet in each RTO](clients-message-is-paced-below-one-packet-in-each-rto.md)
- [`live down` ended an earlier build's nodes and then refused](down-of-an-earlier-build-ends-the-nodes-and-then-refuses.md)
- [Exports refused the record of a live fabric that had only clients](exports-refuse-a-live-record-without-a-load.md)
- [`recv` freed messages if its output was not open for writing](recv-with-a-read-only-output-frees-messages.md)
- [`recv` freed messages although its standard output was closed](recv-with-closed-output-frees-messages.md)
- [An `ack` behind a refused `recv` freed unread messages](ack-behind-a-refused-recv-frees-unread-messages.md)
- [A command could wait for ever for records that took over 20 s to send](large-records-never-cross-a-slow-link.md)
- [Whoever listened on a dead NIC's port got the token](listener-on-a-dead-nics-port-gets-the-token.md)
- [A live fabric could not take a corrected law](live-fabric-cannot-take-a-corrected-law.md)
- [A live job stopped for good when a message failed](live-job-stops-for-good-when-a-message-fails.md)
- [A low `nic.base_rtt` gave a healthy live fabric outages](low-base-rtt-gives-a-live-fabric-outages.md)
- [A restart read the whole event log into memory](restart-reads-the-whole-event-log-into-memory.md)
- [Restored nodes used inbox positions again, with only a warning](restored-nodes-use-inbox-positions-again.md)
- [`send` did not say why it waited](send-does-not-say-why-it-waits.md)
- [An upgrade stranded a journal at a former backup](upgrade-strands-a-journal-at-a-former-backup.md)
- [An upgraded fabric refused its own nodes' folders](upgraded-fabric-refuses-its-own-nodes-folders.md)
- [Under `resend`, a request whose data was always lost never ended](request-that-is-always-lost-never-ends-under-resend.md)
- [A client could not reach the earlier build's nodes after its own machine's `down`](client-cannot-reach-earlier-nodes-after-one-machines-down.md)
- [After a refused restore, an idle NIC refused the latest folders](idle-nic-refuses-the-latest-folders-after-a-refused-restore.md)
- [The machines of one fabric ran different plug-ins](machines-of-one-fabric-run-different-plug-ins.md)
- [A restore from a history that had been given up was not refused](restore-after-an-accepted-loss-is-not-refused.md)
- [A live node reads as down before it says why](live-node-reads-as-down-before-it-says-why.md)
- [A live fabric's payloads crossed the network in clear text](payloads-cross-the-network-in-clear-text.md)
- [A NIC that restarted before its first message waited for a dead host](unused-nic-waits-for-a-dead-host-after-a-restart.md)
- [Earlier clients sent the token across the network to an upgraded fabric](earlier-clients-send-the-token-to-an-upgraded-fabric.md)
- [A message failed early for an outage from before it was sent](message-fails-for-an-outage-from-before-it-was-sent.md)
- [A leaf that never ran at time zero believed a NIC that had](leaf-believes-a-nic-that-started-at-time-zero-without-it.md)
- [The clients of a NIC with 128 connections ignored `--wait` when its disk hung](clients-of-a-full-nic-ignore-wait-when-its-disk-hangs.md)
- [A copied `fabric.json` sent clients to their own loopback address](copied-fabric-json-has-a-loopback-address.md)
- [With default timers a message could fail after 110 s](default-give-up-is-less-than-120-s.md)
- [A NIC whose copies were all lost served an empty inbox while the host that knew better was down](emptied-rack-serves-an-empty-inbox-while-its-sender-is-down.md)
- [After three million messages of load, a fabric never came back from a restart](fabric-with-a-long-load-never-recovers-from-a-restart.md)
- [With TLS, 256 hosts on two machines never served again after `down` and `up`](large-fabric-on-two-machines-never-serves-after-down-and-up.md)
- [After `live gone`, a replacement delivered again what the earlier rack had delivered while it was cut off](load-is-delivered-twice-after-live-gone.md)
- [After an inbox was full for a moment, a message failed while a later one was crossing](message-fails-while-a-later-one-crosses.md)
- [A NIC that waited for its leaf kept closed connections, and refused new clients](nic-that-waits-for-its-leaf-shuts-new-clients-out.md)
- [`client.py recv` freed messages that it could not print](python-client-frees-messages-that-it-could-not-print.md)
- [A record that showed overflows was replaced by one in which the promise was kept](record-forgets-the-overflows-of-a-lost-disk.md)
- [One slow disk at a NIC or a leaf made messages fail](slow-disk-of-a-nic-or-leaf-fails-messages.md)
- [An upgrade left a journal's last copy at a former backup](upgrade-strands-a-journal-on-a-third-machine.md)
- [After an upgrade, `live up` refused the options that had made the fabric](upgraded-fabric-cannot-take-a-corrected-law.md)
- [A capture of a live record blamed the build](capture-of-a-live-record-blames-the-build.md)
- [A host that was said to be gone, and was only cut off, stayed so for good](host-that-was-only-cut-off-stays-gone.md)
- [With two planes on two machines, one dead leaf stopped its hosts' load and made them hang up on their other leaf](one-dead-leaf-of-two-planes-stops-the-load-and-cuts-healthy-links.md)
- [A restarted NIC waited one silence for every four silent hosts](restarted-nic-waits-a-silence-for-every-four-silent-hosts.md)
- [Slow disks at a busy NIC and its backups delayed a message by the square of the write time](slow-disk-delays-a-busy-nic-by-the-square-of-its-write-time.md)
- [A sender's slow disk failed a message after a short outage, if a second message followed it](slow-disk-fails-a-message-whose-query-it-holds-up.md)
- [If `--place` put a rack and its spines on one machine, a replacement for it delivered the load again](load-is-delivered-twice-if-a-machine-has-a-rack-and-its-spines.md)
- [A live host hung up on its healthy switch when every cable was long](live-host-hangs-up-on-a-long-cable.md)
- [`check` called a machine's own record out of order after a sender on another machine had restarted](check-calls-a-machines-record-out-of-order-after-down-and-up.md)
- [A joint record forgot the overflows that another machine had recorded before it lost a disk](joint-record-forgets-the-overflows-of-another-machines-lost-disk.md)
- [A rack on two machines ran its load while both were cut off, and their replacements delivered it again](load-is-delivered-twice-if-a-rack-on-two-machines-is-replaced.md)
- [A joint record counted the last deliveries of a rack that was cut off, and its replacement delivered them again](replacement-delivers-again-what-a-joint-record-has-counted.md)
- [On a slow disk, a NIC refused for its machine's note although another host had proved its journal old](slow-disk-lets-a-nics-note-speak-before-another-hosts-evidence.md)
- [A joint record called messages unfinished that a replacement had delivered](joint-record-calls-a-replacements-messages-unfinished.md)
- [A record forgot the rows that it had from a switch's copies, once that disk was lost too](record-forgets-the-deliveries-that-it-had-from-copies.md)

## Tests, builds, reviews and documents

- [The Kestrel study said that its advice survives a failed uplink](kestrel-study-says-a-failed-uplink-passes.md)
- [The table that compares PFC with trimming was stale](documented-trimming-results-are-stale.md)
- [The published audit was stale, and its history left out a loss](audit-figures-are-stale-and-omit-a-failure.md)
- [The Kestrel study counted a pass that rested on the queue limit](kestrel-study-passes-at-the-queue-limit.md)
- [The audit lacked the layouts in which the live fabric's bugs showed](audit-lacks-the-live-layouts.md)
- [The audit called a NIC's queue too small while that NIC was rightly waiting](audit-fills-a-queue-of-a-nic-that-must-wait.md)
- [The Kestrel study could call settings the best for HPCC although it had found better](kestrel-study-overlooks-a-result-of-hpcc.md)
- [The README quoted only the best mode of the agreement with uet-htsim](readme-quotes-the-best-mode-of-uet-htsim.md)
- [Two tests of the headroom demanded a pause that HPCC does not always need](headroom-tests-demand-a-pause-that-hpcc-does-not-need.md)
- [A command that a test had stopped died of SIGHUP](stopped-command-of-a-test-dies-of-sighup.md)
- [The example of `advise` showed an answer that it does not give](example-of-advise-shows-an-answer-that-it-does-not-give.md)
