# On a slow disk, a NIC refused for its machine's note although another host had proved its journal old

## How it showed

`a_nic_without_proof_serves_nobody_while_a_host_that_may_know_better_is_down` failed once in a full run of the tests on a very busy machine. The NIC refused with "Its journal had reached LSN…", which offers the operator a way to accept the loss.
It should have said "host 0 holds its receipt for 3 messages", which nobody can overrule. With the NIC's syncs held, it failed in 2 of 2 tries.

## Cause

The endpoint writes the evidence to its journal before it refuses. A commit that takes more than 10 ms goes on in the background, and `Endpoint::poll` then returns without an error.
`NicAdapter::check_note` took that return to mean that the other hosts had nothing against the journal, and refused for the note.

The first guess was that the evidence had not been compared yet. That takes a commit that is already under way, which is rare in a NIC that only awaits its peers. In the failure, it had been compared and was on its way to the disk.

No NIC could serve wrongly for this. The state machine compares the evidence in the same step in which it would reserve an epoch, and before it does. While a commit is under way, only the datagrams that say `Storing` leave it.
The evidence also reached the disk, since a refusing NIC waits for its last write. So an operator who had followed the advice would have met the right refusal at the next start.

## Fix

The adapter asks the state machine, and infers nothing from a poll. `Endpoint::is_unchallenged` holds only if the backups have answered, all evidence has been compared, and none of it speaks against the journal. That covers both cases.

## Test

`a_nic_with_a_slow_disk_refuses_for_another_hosts_evidence_and_not_for_its_machines_note` in `crates/cli/tests/cli/live/confirming.rs` holds the sync of the evidence.
