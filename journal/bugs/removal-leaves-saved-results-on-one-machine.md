# A removal or a repair left saved results on one machine

An outside trial of the operator's tools found it.

## How it showed

Five servers kept two copies, and two of them shared a machine. After `remove-server`, or after disks were replaced one at a time, `status` had no warning. The loss of that machine then took 4 to 13 of 120 saved results.

## Cause

A file's holders were ranked without regard to machines. Only a save added a copy on a second machine, and no repair knew of that copy.

## Fix

Saves, repairs, removals and `status` use one placement, which always has two machines. A removal that would leave one machine is refused. See [journal 501](../501-proof-before-removal.md).

## Test

In `crates/cli/tests/cli/cluster/resizing/placement.rs`: `a_repair_and_a_removal_leave_every_result_on_two_machines`.

## Cost

A server whose peers all share one machine holds every file. Such clusters copy some files after the upgrade.
