# A restarted NIC waited one silence for every four silent hosts

## How it showed

An outside check of the fix for [256 hosts that never served](large-fabric-on-two-machines-never-serves-after-down-and-up.md) found it. With 46 hosts paused, a NIC that had proof served after 24 s, and a message to it failed meanwhile.

## Cause

The window of calls began at four and grew only with answers. A call to a silent host held its place for a whole silence.

## Fix

A call that has had no word for an eighth of the silence makes room for two more, if the NIC can do without that host (`crates/live/src/node/peer_check.rs`). It can if it has proof, or if the host is said to be gone.
When all 256 places are taken, such calls are closed after one silence, to make way for hosts that have yet to be called.

Other calls keep the narrow window. A caller cannot tell a paused host from an overloaded one, and after a restart of the whole fabric no NIC has proof. Each must then hear every host, so it gains nothing by finding one down.

## Test

`silent_hosts_are_called_all_but_at_once_only_if_the_nic_can_do_without_them` in `crates/live/src/node/peer_check.rs`.
In single runs on a busy machine, the check's NIC served after 3 s, and `live up` of the 256 hosts took 20 s, against 21 s before.

## Cost

NICs with proof that restart together on overloaded machines open more calls at once. None is thrown away unless a NIC has 256 open. The wait still grows by about one silence for every 256 silent hosts.
