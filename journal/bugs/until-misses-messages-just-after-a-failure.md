# `--until` missed messages just after a failure

## How it showed

Found by a campaign of random scenarios. A run that was stopped just after a message had failed counted two fewer than the whole run's 4,157.

## Cause

A relay keeps no state, and fails its leg only when it hears that the leg before has failed. The recorder added the later legs of unfinished messages, but not those of a failed one whose news was still on its way. The same held for any delivered leg if receivers learn of it only at its ACK.

## Fix

The recorder keeps each leg whose relay awaits such news, until that leg ends. A run that ends early lists those that are left. Only the digests of runs that lacked such legs change.

## Test

The command's `a_run_that_is_stopped_just_after_a_failure_counts_what_relays_have_yet_to_hear_of`.
