# A displaced run lost its worker to windows

## How it showed

An outside check of the queue found it at commit 265ee6e6. A colleague's short run cost a sampled run its worker, 26 s after the short run had ended. Two runs then shared one worker, and the other only helped.

## Cause

The end of a turn was never taken back. The run's cores were free before it was queued again, and helpers got them. It then took cores from its owner's other run, whose share had been halved by the colleague. No move could mend that, since waiting windows kept a run from moving to more cores.

## Fix

- A turn that is not over yet is taken back when the borrower ends.
- A run that is handed on keeps its cores until it is queued.
- A run takes cores from its own owner's helpers, both when it waits and when it moves.
- It takes them from its owner's other runs only if those have more than they would with no other owner. It then takes half, so that the lender comes back on the rest. Before, each lender displaced the next.
- Sampled runs are not swapped, since their work left is mostly that of windows.

## Test

`large_runs_keep_a_worker_each_and_move_only_to_where_they_get_more` in `server/simulation/tests.rs`, and `a_sampled_run_keeps_its_worker_if_the_borrower_ends_first_and_is_handed_on_once_it_has_packets` in `worker/state/tests.rs`. In the script, no worker was without a run after any of three short runs.

## Cost

A displaced run waits for its turn, where it used to share its owner's other worker at once.
