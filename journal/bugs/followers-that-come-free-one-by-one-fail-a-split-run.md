# Followers that came free one by one failed a split run that fitted them

## How it showed

An outside trial of the fixes to the cluster's queue split a run in four while three workers were busy. Each came free alone, could not hold half of the fabric, and stayed out. The leader then tried alone, and the run failed with "no worker has more".

## Cause

A follower that lacked memory stayed out of the run for 10 minutes, however few workers had shared it.

## Fix

It stays out only if the gang was full. Otherwise it remembers the gang's size, and tells the next leader when it asks to join. The leader turns it away unless the new gang is larger.

## Test

`an_idle_worker_refuses_only_a_partition_that_did_not_fit_alone_in_a_full_gang` and `a_follower_is_kept_only_in_a_larger_gang_than_one_in_which_it_lacked_memory`. `a_worker_that_cannot_hold_its_partition_of_a_partial_gang_is_not_sent_it_again` checks that the tries end.

## Cost

A follower that is too small for any partition may end one attempt for each size of gang. These do not count against the run.
