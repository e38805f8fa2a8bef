# Restored nodes used inbox positions again, with only a warning

Found by a review of what the documents admitted.

## How it showed

After a restore of all of `DIR/nodes`, `live up` exited with 0. Position 2 of an inbox had held one message, and now held another.

## Cause

The NIC's [note of its leaves' LSN](rolled-back-nic-serves-while-its-leaf-is-down.md) showed the rollback, but it caused a refusal only while a leaf was down.

## Fix

The NIC refuses any journal that is behind the note. It reserves no epoch first, so the latest folders can still be put back. An operator accepts the loss by deleting the note. A healthy journal is never behind the note, so a dead plane stops nobody.

## Test

`live::confirming::a_nic_refuses_to_serve_if_every_disk_has_been_rolled_back_until_the_loss_is_accepted` replaces the test that asked for a warning. `a_nic_refuses_its_first_client_if_every_disk_has_been_emptied` is new.
`what_a_nic_does_again_after_losing_its_last_commit_is_recorded_once` forges a commit that no leaf had heard of, so it now clears the note along with the leaf's file.

## Cost

After every copy of a journal has been restored, `live up` exits with 3 until the note is deleted. If every copy is empty, the NIC refuses at its first request or message.
