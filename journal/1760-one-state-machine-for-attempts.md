# One state machine for attempts

## The problem

An outside check found 18 bugs in the queue and its workers. Most had one cause. An attempt's state was ten flags, a `watch` and a loan, which several tasks wrote, and each kind of run took another path through them.
The simulation of [runs that move](1220-runs-that-move.md) had a stand-in for the worker, with packet runs of one thread and no memory, so it could see none of this.
On twelve real machines, twelve sampled runs had 110 attempts, and the workers were idle for 43% of the time.

## The design

`worker/state/` makes all of a worker's decisions, and does no I/O. It takes events, such as a report, a measurement or the end of a process, and gives actions: start a process, tell it something, commit, or interrupt.
One task for each attempt carries its actions out, and decides nothing. Free cores are a sum over the attempts, so no permit or count can get out of step.

An attempt is preparing, awaiting memory, running or ending. While it runs, it has a *stage*, which its process reports and which says what a stop would lose, and an *order*, which is what that process has been told.
The end of a turn is one function of those two and of the loan, and it is evaluated again after every event. So it is taken back when its reason goes, which none of the flags was.

- **Memory is lent as cores are.** The rule for who gives way is the same. The only difference is that the borrower waits for its lenders.
- **A follower leaves through its leader,** either at once or when the run has had its turn.
- **Swaps stay, for packet runs only.** Without them, five equal runs on four cores take 1.6 times the best schedule. For sampled runs they rested on a work left that an outside check found wrong several times over.

## The simulation

`server/simulation/` now has the real `WorkerState` and the real board of windows, beside the real scheduler and ledger rules. Only processes and the network are modelled. It has five kinds of run, memory that grows,
slow starts and stops, uneven workers, four owners, common runs, and stops, kills and pauses of workers and of single processes. It checks these:

- Every run is finished and committed once, and a clean stop is never a loss.
- A release loses no work, the end of a turn loses no window, and a kill loses at most one interval of checkpoints.
- An interactive run begins within 3 s, and a sweep's within 30 s, whatever fills the cluster.
- A stop takes 2 s more than a run's own start and checkpoint.
- In the main job, a move gains speed, and no worker leads two large runs for over 60 s while another leads none.

The old worker cannot be run in it, since that did I/O. So the simulation was written after the fixes, and did not first reproduce the bugs, as the plan was.
In place of that, [a patch](patches/1760-fixes-taken-out.patch) takes nine fixes out again, one at a time, and it catches each: those of full coverage, followers, both kills, common runs, memory, slots, runs that go on with packets, and helpers' cores.

In its model of the main job, with a colleague's runs and three faults, the twelve runs have 21 to 30 attempts on ten seeds. Each move gains at least 1.22 times, and the workers are uneven for at most 25 s at a time.

### What it found in the new design

All 17 scripts that had been run passed before the simulation first ran. It then found these.

| Seed | What happened | Change |
|---|---|---|
| 4 | We had let a short borrower share its lender's cores for four of the lender's moves, guessing that sharing is free. Sharing lasted up to 17 s, and one owner had 170 core-seconds in a minute where 150 are equal | It shares until it has had as much CPU time as the lender's move would waste |
| 6, 13 | A stop waited for a run that was still starting or gathering | A process that has simulated nothing is ended at once |
| 69 | A run at full coverage takes minutes to end its turn. Its owner seemed to have no core meanwhile, and started ever more runs on that worker | An owner borrows nothing on a worker where a run of theirs has yet to leave |
| 86 | A run was charged for the time in which it waited for memory, and so got 2 s in every 30 | Its lenders are charged until they have gone |
| 245 | An interactive run starved behind short runs that two owners had in common | See [that bug](bugs/interactive-run-waits-if-two-owners-sweeps-overlap.md) |
| 287 | We had thought that followers need not lend memory. Their parts filled every worker | A follower asks its leader to end the run's turn |
| 670 | One kill by the kernel failed a split run | Its leader begins again, as a whole run does |

Three failures were the model's own: a claim that gave up where a server tries again, a leader that was left out of its own gang, and the order of two reports within a step.
Two more were runs that the drawn faults rightly failed, by six lost workers or two kills before a checkpoint. The test of every kind of run now spares a run that is near those limits.

## On the real system

All 18 scripts of the outside check pass. Its parts `cluster`, `team` and `moves` kept all 44 promises under 108 faults, on the new seed 176001. We ran those ourselves, on a machine with a load of 70 to 140.

## Tests that were changed

The four tests of the old simulation keep their seeds, loads and limits, and now have the real worker. The test of moves under faults also kills single processes.
The unit tests of the end of a turn and of refused partitions moved with their code.

`a_sampled_run_that_takes_turns_with_another_owner_ends_with_the_result_of_one_machine` failed once at a load of 150: its run ended before it was handed on. The test let the run go on as soon as the borrower began,
but a lender first runs for four times as long as it took to start. It now holds the run for that long, and asserts what it did. That cause is from the code, and the failure was not repeated.

## What stands in the way

- Windows, spans and tests of cycles have no checkpoints. A stop or a move loses those under way, and a turn waits for them.
- A run's size is known only once it has run on that worker.
- Of 600 further seeds of the test of equal shares, one has an owner 13.9 core-seconds from equal in a minute, where the test allows 12.
- Nothing here has been measured on real machines, and 1,000 workers with long runs were not tried again.
