# After an old disk was trusted, the absent server's return stopped the cluster for good

## How it showed

Server 3 was down while servers 1 and 2 saved results. Server 1 was given an older copy of its folder, and it and server 3 went on with `--trust-this-disk`, as `docs/cluster.md` allows.
They saved more. Then all three were started, as after a loss of power, and none had answered 100 s later. The same happened when server 2 had only been paused, and woke.
No result was lost. If server 2 was started while the others had a quorum, it rejoined and all was well, which was the only case that had a test.

## Cause

Servers 1 and 3 had committed new entries in the place of some that server 2 had committed, and all three were still members of one Raft cluster, in one generation.
Server 2's high-water marks made server 1 look old, or its log was taken for the longest, and so it was given a vote beside a member of the other history.
Such members elect a leader and confirm its reads, but the follower takes none of its entries. In one case etcd panicked with `tocommit(78) is out of range`.

## Fix

Servers compare the last entry that both logs call committed (`server/member/histories.rs`). They do so before one votes with its own log, and whenever a member's log stops growing.

- A server whose history is not that of more servers does not start its etcd, or ends it, and rejoins the others' quorum. The others ignore its marks and its log.
- A server does not give up its vote while a member of the smaller history is running. That member acknowledges entries that it does not take, so a removal can be committed without a true quorum.
- A server takes no mark from a third server that is beyond what the mark's own server says.

A new generation for every use of the flag would have been simpler, but a good disk that was merely absent could then never help to make a quorum.

## Test

In `crates/cli/tests/cli/cluster/ledgers.rs`: `servers_that_went_on_from_an_old_disk_go_on_after_a_loss_of_power_beside_the_absent_one` and
`a_server_that_wakes_with_another_history_does_not_stop_those_that_went_on_from_an_old_disk`. Both fail with the build from before the fix.

Random rounds of these faults, on three and five servers, found two holes in the first form of the fix: members of two histories that confirm each other's reads, and the removal without a true quorum.
With those closed, 58 of 58 rounds healed with every result, and so did 9 with a lost disk and `--last-survivor`.
In 83 rounds without an old disk (losses of power, also during a rejoin, empty disks, killed members and good disks that were trusted), no log was ever taken for another history. Of those, 70 ran on the first form of the fix.

## Cost

There is one more call between servers, `peer/committed`. A comparison reads a segment of the log three times, and none is made while all is well.
If as many servers have one history as the other, they wait for the rest or for `--last-survivor`. Logs that no longer have a committed entry in the same place cannot be compared, and are treated as before.
