# The import took one of NCCL's lists from a comment

## How it showed

A review of abdbc543 found it. `export NCCL_PROTO=LL # was NCCL_PROTO="LL128"` was imported as LL128. Also, `-e "NCCL_ALGO=ring; allreduce:tree"` was cut at its space and imported as a ring, although NCCL refuses that list.

## Cause

A script's words ended at every space. To mend that for lists, the import sought the value again in the raw line, where it could not tell a comment or a message from a command.

## Fix

The splitter of scripts keeps a list in one word, and the second search is gone.

## Test

`import_scripts::a_list_takes_nothing_from_the_rest_of_its_line` and `import_scripts::a_list_with_a_space_is_refused_as_nccl_refuses_it`.
