# An outside check of runs that move

This check of [runs that move](1220-runs-that-move.md) was made by someone who wrote none of that code. The machine's load average was between 40 and 210 on 26 cores, so no time in it is a benchmark.
No result was lost, doubled or changed. Three faults cost a run its work or kept it from ending, and all three are fixed.

## What was tried

"Before" is commit 077c05f1. The parts `cluster` and `team` are those of the outside check of the promises. Its part `moves` is new, and [a patch](patches/1270-outside-check-of-moves.patch) has it. In it, six owners give drawn packet, fluid and sampled runs to four cores.
One worker is slowed until a run has an heir, or is told to stop. The giver, the heir or a server is then killed, paused, cut off or loses power. Each result is compared with one machine's, table by table.

| Build | Parts | Seed | Faults | Promises kept, broken |
|---|---|---|---|---|
| Before | `moves` | 127001 | 26 | 7, 0 |
| Before | `cluster`, `team` | 127002 | 34, 33 | 44, 0 |
| With the first two fixes | `team`, `moves` | 127003 | 16, 28 | 41, 0 |
| With all three | `cluster`, `team`, `moves` | 127004 | 17, 16, 32 | 44, 0 |

The judges caught every forged history. Two rules of `team` were adapted. A run that was suspended had to go on within 120 s, and now so must one that is handed on for another's turn.
And a sweep need not show as cancelled if all of its runs had finished, as the documents say.

| Directed trial | Before | After |
|---|---|---|
| SIGTERM, alone, or while each one of three servers is killed or paused (7 tries) | The run went on from its checkpoint | Not repeated |
| SIGTERM while two or three servers are paused for 5.5 s | **It began again** | [It went on](bugs/a-move-during-a-short-outage-loses-the-runs-work.md) |
| The servers are paused for 3 s as the next attempt starts | **It began again** | It went on |
| A packet run whose watchdog acts takes turns at one core | **It had not ended after 108 CPU seconds** | [It ended after 29](bugs/a-run-that-takes-turns-never-ends.md) |
| `kestrel-pinned` takes turns, with packets | The same digest, after 6 attempts | Not repeated |
| The same, sampled at full coverage | The same digest, after 30 attempts and 663 s. It took 146 s alone, at a lower load | Not repeated |
| The process of a run with `--checkpoint-every never` hangs | **It was not taken over in 70 s.** At b31ad3ba a backup attempt finished it | Another worker begins it again |

That last run had no pace in its worker's heartbeats, so no server saw that it was stalled. It now has one, without the work that it has left, so nothing else moves it.

Three pairs of trials slowed a sampled run so that its windows would outlast a turn. None showed that, on either build: the windows were short, or the fluid pass used up the trial's time. So that half of the second fault is known only from the code, and its fix only from the tests.
One try at the watchdog's case was too short to take turns, and in another our script failed.

With the first two fixes, the 134 tests of `stores`, `histories`, `resizing`, `servers`, `folders`, `deletions` and `first_start` passed at their first try, and so did four reproductions of bugs in the queue.

## Promises that became weaker

| At b31ad3ba | Now |
|---|---|
| A run that gives way "loses no work" | That holds for turns. SIGTERM and a move to a faster worker lose the windows and the test of cycles that are under way, as SIGTERM always did. `cluster.md` had left that out |
| A lost backup attempt did not count against a run | An heir's loss counts if its giver was lost first. So three outages in the middle of moves, with no checkpoint between them, fail a run |
| A slow run got a backup attempt | A slow run with `--checkpoint-every never` stays on its worker, and shares its cores with a borrower |
| An interactive run had its core to itself | It shares the core for its first 2 s. In return, it also gets in beside other interactive runs |

## The tests that were replaced

| Test | Judgement |
|---|---|
| An idle worker takes a stalled run over | As strict. Moves of a run that is only slow have tests of their own |
| A short run shares the core of a sweep's run | As strict for what is still promised: one process, one attempt, and no process left by a killed worker |
| Two outages of three workers | It has the script's assertion, but waits until the run has one attempt, so it would pass however heirs were counted. We added `two_outages_in_the_middle_of_moves_leave_a_run_queued` |
| Lost backup attempts fail a run | `lost_heirs_and_busy_workers_do_not_count_against_a_run` has ten losses where the script had six, but no real workers. A test with real ones loses one heir |
| No backup attempt while a run waits for a larger worker | Its premise is gone, since nothing pre-empts an heir. The bound on a run's attempts keeps its test |
| A backup attempt ends once the first offers windows; a successor's first checkpoints come sooner | Their premises are gone. Every attempt now takes its first checkpoint after 10 s |

## From reasoning only

- A run is handed on even if no server has room for its checkpoint. If that lasts, a run that takes turns begins again at each turn.
- A sampled run takes no checkpoint at the end of its fluid pass, so each attempt during its windows repeats the end of that pass.
- Nobody has measured the loss after a kill on a large run, or a move on real machines.
