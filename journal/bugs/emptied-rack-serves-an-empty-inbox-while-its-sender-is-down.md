# A NIC whose copies were all lost served an empty inbox while the host that knew better was down

## How it showed

An outside check of the live fabric found it. A NIC, its note, its leaf and its backups returned with empty disks, while the only node that knew the time was paused. The NIC served an empty inbox and gave no warning, although a dead host held its receipt.

## Cause

A NIC took itself for its host's first unless something showed otherwise: a file, a copy, or a later clock within 4 s. The lack of evidence was its proof.

## Fix

A NIC is its host's first only if it finds the marker `locks/HOST.unstarted`, which it removes durably as it switches on. Any other asks every host before it serves, unless its leaves give proof.

The markers are written once, when the fabric is founded. One machine writes them with the plan. Of several, the first writes them if it draws the id at random, and not if it finds the id in a node's folder.
Another writes them if the first has asked it for an id, and then answers that it has drawn one. A marker that is lost can only cause a wait. The marker `HOST.started` is gone.

The comparison of clocks stays, for a folder that is put back with its markers. No answer rests on it otherwise.

## Test

`a_nic_that_hears_no_true_time_still_waits_for_the_dead_host_that_knows_better` and `the_first_nics_of_a_new_fabric_wait_for_no_dead_host_on_any_machine` in `crates/cli/tests/cli/live/unused.rs`. The bug's script passes.

`a_nic_that_meets_its_leaf_at_time_zero_again_does_not_take_itself_for_new` removed the old marker, to make a NIC look new. It now puts the new marker back, with the same faults and assertions.

## Cost

A NIC without proof waits for every host, or for `live gone`, also when the whole fabric has come back at time zero. On several machines, a new fabric without a load waits for the first machine's answer, as one with a load did.
