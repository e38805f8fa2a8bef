# What became of the leads on the queue

## Two scripts that had not ended after 9 minutes

Neither hung when it was run again on the program before these fixes, at a load of up to 100 on 32 cores. Each was run once.

| Script | Outcome |
|---|---|
| `runs-fail-while-the-holders-of-their-input-are-away` | It passed in 92 s, of which it waits for 70 on purpose |
| `sweep-that-varies-a-long-value-is-refused-by-a-cluster` | It passed in 111 s, and took 193 s of CPU time |

## "Committed twice"

The outside check asks for four runs with and without `--metrics-only` at random, and counts the attempts that end as `committed`. A run that got its tables had two.
The histories of the two reports were not at hand. The cause is [fixed](bugs/repeated-fetch-is-refused-once-a-run-gets-its-tables.md), and the part `team` then kept P6.6 for 1,349 runs with seed 7101.

That run kept 39 promises, and called P6.16 and P6.28 broken for one sweep that was not marked as cancelled. All six of its runs had finished, and cancelling such a sweep [changes nothing](bugs/cancelling-an-ended-sweep-hides-its-verdict.md). The check does not allow for that yet.

## Admitted faults

| Fault | Outcome |
|---|---|
| Stalls of etcd keep a run from ending (K18) | Shown and [fixed](bugs/stalls-of-etcd-keep-a-run-from-ending.md). A new etcd still forgets a run's crashes, which only gives it more tries |
| etcd 3.5 to 3.7 were never run (K44) | 176 of the cluster's tests passed with Debian's 3.5.16. Those of resizing were not among them. Neither Debian nor conda-forge had 3.6 or 3.7. systemd was not tried |
| The first worker takes a run for each core (K47) | Not tried. It costs only time: idle workers start backup attempts, and runs that crowd a worker go back uncounted |
| No fault had met a sampled run after its pass (K47) | Its leader was killed at seven tenths. Another worker went on from the checkpoint, and gave the digest of one machine |
| Seven tests failed at a load of 700 to 960 (K50) | Not tried at that load. The tests of ledgers and faults passed at about 110 |

## Leads

| Lead | Outcome |
|---|---|
| A split run's leader is refused by the whole run's estimate | Shown and [fixed](bugs/split-runs-leader-is-refused-by-the-whole-runs-estimate.md) |
| A follower is cut off from other workers | Shown and [fixed](bugs/followers-that-cannot-reach-each-other-fail-a-split-run.md). One that cannot reach its leader costs 30 s |
| A sweep's file of jobs is on absent servers | Shown and [fixed](bugs/sweep-whose-scenarios-are-away-holds-up-the-queue.md) |
| `runs/read` has 20 s for 500 runs | [Fixed](bugs/large-records-never-cross-a-slow-link.md), and tried only with a stand-in for the server |
| A helper is too small for a window | [Fixed](bugs/small-helper-is-sent-the-same-windows-for-ever.md) |
| A helper cannot reach its leader | Not tried. By the code it wastes that worker's turns until the run ends, and fails nothing |
| Backup attempts on small machines count against a run | [Fixed](bugs/one-crash-lets-a-small-worker-use-up-a-runs-tries.md) |
| The only large worker restarts | [Fixed earlier](bugs/restart-of-the-large-worker-fails-the-whole-queue.md) |
| One outage counts three losses | [Fixed earlier](bugs/lost-backups-fail-a-run-that-is-handed-back.md) only for backups that are lost first. By the code, a backup whose lease ends just after the first attempt's still counts. That was not tried, and is open: not counting it could let a run that kills its workers go on for ever |
| Fifty evictions fail a run | [Fixed earlier](bugs/run-that-fits-fails-on-fifty-busy-workers.md) |
| `runs delete` takes a later result | [Fixed earlier](bugs/slow-delete-takes-a-result-made-after-it-looked.md) |
| The answer to `sweeps/forget` is lost | [Fixed earlier](bugs/deleting-a-sweep-exits-with-2-if-one-answer-is-lost.md) |
| A long scenario's base text is lost | Fixed earlier: `a_result_whose_shared_scenario_is_lost_is_simulated_again_for_another_sweep` |
| A server's store hangs or is read-only | [Fixed earlier](bugs/command-waits-for-ever-at-a-server-whose-disk-hangs.md). A read-only store was not tried |
| Runs fail for an absent input | Fixed earlier; see the first script above |
| A waiting command never learns of new servers | [Fixed earlier](bugs/waiting-command-hangs-once-its-servers-are-replaced.md) |
| An attempt keeps its list of servers | [Fixed earlier](bugs/run-stores-no-checkpoints-on-servers-added-after-it-began.md) |
| A page's request panics | No log of the run of `team` had a panic |
| Large runs starve beside a sweep of small ones | Not tried. By the code they wait until that sweep ends, and do not fail |
| A sweep of 500,000 runs holds up the servers | Not tried |
| Cuts between a sampled run's workers, fluid runs that cannot end, and what the review itself did not try | Not tried |
