# One timeout was priced as the whole outage

## How it showed

An outside trial of verdicts and advice found it. A failure that began in the optimiser's step cost 2,047 GPU-hours, and not 421.

## Cause

The timeout then fell into the next iteration, which was taken to be steady.

## Fix

The steady iterations begin after that one. If there are none, the verdict says that the job is too short.

## Test

`a_timeout_in_the_last_iteration_is_not_taken_to_recur`, in `crates/cli/tests/cli/sick_links.rs`.

## Cost

None.
