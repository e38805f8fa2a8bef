# Sampled figures left out the timeouts and drops that their packets found

## How it showed

Outside trials of the estimates found it. A flap cost packets 4.3 s where the figure was 15 ms, and a dead host caused 10,060 drops where it was 0. The marks had since become unsure, but the figures stayed.

## Cause

A window's timeout counted only after a fault under lossless spraying, and never for a read. The drops of a solo did not count at all.

## Fix

A QP waits for its timeout if it has lost a packet, can send no more, and has nothing in the fabric. That counts in the figure, after a fault or an overflow, and so do the drops of solos.
A window has luck of its own, so single runs still differ; see [journal 600](../600-making-estimates-right.md).

## Test

`figures::windows_find_the_timeouts_of_a_crashed_spine_about_as_often_as_packets_have_them`, `figures::the_timeouts_after_an_overflow_count_in_the_time_of_a_read` and `figures::the_drops_of_a_solo_count_in_the_figure` in the tests of `fabric-sampled`.
