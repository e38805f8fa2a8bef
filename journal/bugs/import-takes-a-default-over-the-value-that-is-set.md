# The import took the default of a variable that the same file set

## How it showed

An outside trial of the fixes to the import and the export found it. A file sets `NCCL_IB_TC` to 160, and later has `NCCL_IB_TC=${NCCL_IB_TC:-106}`. The job runs with 160, on priority 5. The import says that the second line "is 106", and puts RoCE on priority 3. That happens if the value is set by a pod's `env`, by `#SBATCH --export`, by `declare -ix`, or by an `export` that also has a quoted value with a space. Likewise `P+=128`, `let`, `((Q*=4))` and `: ${TC:=160}` are overlooked, and a function gets the values from where it is defined and not from where it is called.

## Cause

Commit 62f9a0b8. `Expansions::of` in crates/config/src/import/expansion.rs records assignments only from commands of which every word is an assignment or in `DECLARATIONS`. It takes any other variable for unset, and is not given the variables of `env_lists`.

## Fix

Every place at which a name is assigned counts. One that is not a plain assignment makes the value unknown, unless it repeats the known value. An environment in YAML or JSON gives the first values. In a function, arguments and variables that are set after its definition are unknown.

## Test

`a_default_gives_way_to_a_value_however_the_file_sets_it`.
