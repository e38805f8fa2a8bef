# `calibrate` took a full send queue for a slow NIC

## How it showed

Over 50 km at 400 Gb/s, perftest's 128 messages of 64 KiB in flight give 134 Gb/s. `calibrate` fitted a `nic.efficiency` of 0.34 to that, without a note.

## Cause

The simulated stream had no limit on what is in flight.

## Fix

The time between messages is at least the simulated round trip over the depth of all QPs. The depth comes from `TX depth`, or from `Outstand reads` if that is less, and `CQ Moderation` frees it in batches.
A size that would be limited so on twice the round trip is not fitted, since a slightly longer fibre would otherwise bring the bug back. A note says what to raise.

The limit is calculated from a burst of 17 messages. Simulating it would take several times 128 messages of up to 8 MiB, for each of about a hundred steps of the fit.

## Test

`calibration::a_full_send_queue_is_not_taken_for_a_slow_nic` in the command.

## Cost

Each fitted size of a bandwidth test is simulated once more.
