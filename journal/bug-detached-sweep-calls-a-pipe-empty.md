# `sweep --detach` called flows from a pipe empty

## How it showed

`sweep --detach` failed with "the file is empty" if its flows came from a pipe.

## Cause

The command checks the sweep, and then gives its arguments to a new process, which reads every input again. By then a pipe is empty, and the new process has no standard input.

## Fix

If any file that was read, or the plan, is a pipe or the standard input, the command refuses with exit code 2. It names the file and two remedies.

## Test

`a_sweep_whose_input_is_a_pipe_is_not_detached_and_says_why`.

## Cost

None, since such a sweep did not start before either. It still works without `--detach`.
