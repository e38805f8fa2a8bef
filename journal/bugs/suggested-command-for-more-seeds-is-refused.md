# The suggested command for more seeds was refused

## How it showed

An outside check of the fixes found it. It exited with 2 if an earlier scheme in the folder had a setting of its own. 265ee6e6 did not have this.

## Cause

The fix that keeps finished runs resumed the folder with every scheme in it, whatever its inputs had been.

## Fix

The command resumes only if all those schemes are this command's own. Otherwise it uses a new folder, as before.

## Test

`the_command_for_more_seeds_runs_although_an_earlier_scheme_had_other_settings`.
