# A condensed run understated the time paused after a fault

## How it showed

Found by an outside trial of the packet engine. Sprayed packets were detoured round a failed link. `paused_share` was 0.941 with every row, and 0.696 condensed.

## Cause

Thinning dropped every path of sprayed packets, because they were taken to use the shortest paths and no others.

## Fix

From the first fault on, a sprayed connection's first and last use of each port is kept, as for other connections. The recorder then holds a record for each switch at which such a connection has met congestion.

## Test

The command's `the_detours_of_sprayed_packets_count_in_the_time_paused`.
