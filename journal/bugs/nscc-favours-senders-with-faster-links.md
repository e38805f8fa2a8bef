# `nscc` favoured senders with faster links

## How it showed

Four senders at 100 Gb/s and four at 400 Gb/s shared a receiver at 100 Gb/s. The slow ones took 1.5 times as long.

## Cause

Every gain and the largest window grew with the sender's own line rate.

## Fix

They follow the slower of the sender's and the receiver's links. [The journal](../910-nscc-between-links-of-different-rates.md) has the sources, and the unevenness that remains between any senders.

## Test

`windows_and_gains_follow_the_slower_of_the_two_ends` in `nscc.rs`, and `trimming::nscc_shares_a_slow_receiver_equally_between_slow_and_fast_senders` in the command's tests.

## Cost

Digests of `nscc` change where a sender is faster than its receiver.
