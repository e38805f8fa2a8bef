# An import dropped NCCL's variables from a script that also set up the NIC

## How it showed

A script with `mlnx_qos` and three of NCCL's variables was imported without the three, and without a note.

## Cause

Each file went to only the first reader that recognised it.

## Fix

There is one kind of file for hosts, which both readers read. A script's NVUE commands were likewise dropped without a note if it had anything else
that could be read, and so was an MTU beside NCCL's variables. Both are fixed too.

## Test

`import::one_script_may_set_up_both_the_nic_and_nccl` in the tests of `config`. It failed before the fix.

## Cost

None.
