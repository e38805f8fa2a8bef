# One disk that was lost during an upgrade dropped two sound ledgers

## How it showed

An outside trial of deletions and upgrades found it. The server with the longest log hung after it had said so, and was replaced. From 9a084fb, the cluster then listed no result and no sweep.

## Cause

A server that was behind committed its upgrade on another's word, before that one had stored anything.

## Fix

Such a server commits only after one with a later ledger has ended its upgrade, and its records have been copied since. If that server is lost, it makes its choice again.

The first try did not wait for the other's end. Its test then failed once, with a result whose owner was unknown. By the code, a third server could copy the second before that had taken its own ledger in.

## Test

`cluster::earlier::interrupted::a_sound_ledger_counts_if_the_disk_with_a_later_one_is_lost_during_the_upgrade` in the command's tests.

## Cost

An upgrade waits for a server whose disk hangs until that is replaced. `--trust-this-disk` does not wait, and takes the other server's word as before.
