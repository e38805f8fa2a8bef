# CI in 12 minutes: stages side by side, and a process for each test

## The problem

At 8e71031c, `scripts/test` took 2,595 s and 2,690 s on 32 cores. It ran ten stages in turn, and then each test program in turn, with at most 18 tests at once.
Most tests of the cluster wait for leases and elections, and each program waited for its slowest test. The goal was 15 minutes from a fresh clone.

## The design

- The build, the lints and the Python environment start together. The lints have a target folder of their own, since Cargo locks one while it builds.
- After the build, cargo-nextest runs the tests of all programs from one queue, longest first and without retries. The wheel's tests, the doctests, the examples and the known issues run beside it.
- Only the tests in the module `cluster` have a limit of their own, which the free disk sets.
- nextest hides what a passing test prints, but its JUnit report keeps it, so the script looks there for `SKIPPED`.
- Campaigns that tried their seeds in turn now try the same seeds side by side. A campaign gets an eighth of the cores, since many run at once.
- The command is a module of the library, which the Python package links. A crate of its own would have to depend on the library's package, which must hold the program, and that is a cycle.
  The cost is that the compiler does not keep the command from the library's private items.

## Where the time goes

Each column is one run from a fresh checkout, on 32 idle cores of an AMD EPYC that had nextest already. The figures are seconds, with user and system CPU time in brackets.

| Stage | 64 tests at once, 48 of them clusters | **48 and 40, longest first** |
|---|--:|--:|
| Debian's packages | 26 | 25 |
| The build | 209 (3,612 + 255) | 197 (3,486 + 267) |
| Python's packages, beside the build | 92 | 82 |
| Lints and documents, from the start | 315 (1,027 + 177) | 439 under `nice` (1,004 + 169) |
| The tests | 515 (5,778 + 3,661) | 484 (5,600 + 3,600) |
| The wheel and its tests, beside them | 194 | 156 |
| Doctests and examples, beside them | 40 | 33 |
| **All** | **752** | **708** |
| The sum of the tests' times, and the clusters' part of it | 31,808 and 16,145 | 22,775 and 11,520 |

I had guessed that waiting tests would leave cores free, and that more at once would be quicker. But the cores were busy throughout, at a load of 300 to 580, and a third of their time was in the kernel.
I did not profile that. The tests poll every 2 ms, often by starting the command, which is the likely cause. The changes were not timed one by one.

## What failed

In the first run, three of 4,661 tests failed. None of them failed in the second, whose only failures were indexes of pages that were out of date.

- [A live node read as down before it had said why](bugs/live-node-reads-as-down-before-it-says-why.md). That was a bug of the node.
- `a_lost_result_returns_with_a_sound_copy_although_its_rerun_was_cancelled_or_has_failed` had a race. A submission first queues a lost run again, and then stores itself.
  If the test cancelled or failed the run between the two, the submission rightly asked for it again, and no worker came. With 150 ms added to every `fsync`, the old test failed in the same way at the first try.
  It now waits until the submission is stored, and asserts all that it did.
- `a_rescued_list_outlasts_a_restart_before_a_later_disk_returns` waited in vain for three new servers on a team's etcd, before any fault. **The cause is not known**, because their logs were lost.
  On a busy machine, 240 such starts succeeded. With the processes paused at random, 164 did, and two stuck. Those two were separate clusters, of which one server each ended without a word at the same moment, so something outside them probably sent a signal.
  A failed test now prints the state and the log of each command that it still has.
