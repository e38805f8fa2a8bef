# `--survive link` passed an answer that another cut failed

## How it showed

A read took at most 0.6 ms with the cuts that the search chose, and 4.4 ms with an early one.

## Cause

The model was wrong. After the change of routes, each packet that had been overtaken caused another NAK, and each NAK doubled the sender's back-off. [The journal](../911-a-nak-for-each-overtaken-packet.md) has the trace.

## Fix

A receiver sends a further NAK for a gap only if the sender has really gone back.

## Test

`packets_that_overtook_each_other_beyond_a_gap_cause_no_further_nak` in the model's tests, and `survival::an_answer_survives_early_cuts_after_which_packets_overtake_each_other` in the command's.

## Cost

Digests change where go-back-N meets reordering, including most of those that are pinned.
