# A command went on measuring long after SIGTERM

## How it showed

A reviewer saw `run` still busy five minutes after SIGTERM, once a lossy incast had ended with 482 million drops, and `advise` took four minutes to obey.
A shorter form reproduced it. That incast under go-back-N, interrupted after 130 s with 1.6 GB of records, took 18.3 s to exit, against 5.0 s after 35 s.

## Cause

The first signal only stopped the runs. Measuring them and making the report took as long as it needed. Sweeps and searches even measured the runs that
had been cut short, and then discarded the figures.

## Fix

Once a signal has come and no run is under way, the command gets 4 s of both wall time and CPU time. Then it says that it has not written its results, and exits
with 3. The runs and their checkpoints are stored by then, and outputs are written atomically. Sweeps and searches no longer measure a run that was cut short.
The case above now exits after 4.7 s. The `advise` case was not repeated.

## Test

`signals::tests::a_cancelled_command_waits_for_its_runs_and_then_computes_for_only_a_few_seconds` tests the rule with a simulated clock. It could not be run
without the fix. The whole command was compared only by hand, as above, because a slow report needs gigabytes of records.

## Cost

A large comparison or sweep that is interrupted may leave no new report or table. Going on with it makes them, and so does `report` for a comparison. The time that a run takes to
reach its barrier and to store its checkpoint is still not limited. A caller of the library who cancels still waits for measuring that has begun.
