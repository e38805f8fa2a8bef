# An added server counted as another machine if the names looked like UUIDs

## How it showed

An outside check of the operator's tools found it. Three servers of one host had its `/etc/machine-id` for a name. A fourth went by its boot id, and results were then called saved.

## Cause

Whatever parsed as a UUID was taken for a boot id.

## Fix

Only the kernel's form with dashes is a boot id, and a name of that form gets a suffix. [A name and a boot id never count apart](copied-file-makes-one-machine-count-as-two.md) either.

## Test

`a_name_and_a_boot_id_may_be_one_machine`.

## Cost

None.
