# Runs at full coverage that took turns never got on

## How it showed

An outside check of the queue found it at commit 265ee6e6. Two owners shared one core, each with a run whose fluid pass took 25 s. After 107 s both were at 0%, with 5 to 7 attempts each.

## Cause

With an executor the backlog of spans counted as 0, so the pass ran to its end before any span began. A checkpoint has the pass only as far as the spans have been joined, and a turn of 10 s stopped the pass at once.

## Fix

The executor gives its backlog, so the pass waits while six spans have no core, beyond one for each core of the helpers. Spans are handed out in order, and a turn ends only once one is done.
A pass with no new span takes no checkpoint, since each checkpoint forgave the run's crashes. Of two checkpoints at one simulated time, the later is now taken.

Saving the states of all waiting spans would lose nothing at all. They can take over 1 GiB, in every checkpoint, so we did not build that.

## Test

`a_pass_does_not_run_ahead_of_spans_that_have_no_core_and_saves_no_checkpoint_without_work` in `sampled/tests/sampled/turns.rs`, `a_pass_that_cuts_spans_is_stopped_only_once_the_first_of_them_is_done` in `gang/windows/board.rs`, and `runs_at_full_coverage_that_take_turns_end_in_little_more_than_twice_their_time` in `server/simulation/tests.rs`. In the check's script, a run alone now has its first spans after 4 s, and one of two after 10 s.

## Cost

Each turn repeats the pass over the last span that was joined and about six more. A leader that no helper comes to does spans beside its pass. The ramp of many helpers was not measured on real machines.
