# `explain` left out the packets that bit errors lost

## How it showed

An outside trial of the packet engine found it. It gave no count for a `bit_errors` fault, and did not name the timeout.

## Cause

Only two causes of drops were counted.

## Fix

Every cause is classed, in a match without a default. A corrupted packet counts if a fault gave its link bit errors at that time.

## Test

`sick_links::explain_counts_the_packets_that_bit_errors_lost_and_names_the_timeout` in the command's tests.
