# A restarted rack failed its load as its clock leapt

Found by an outside trial of the live fabric under faults.

## How it showed

A rack and its spine were started again after more than `nic.give_up_after`. Of the load's 40 messages 38 failed at once, although the fabric was whole.

## Cause

The rack's nodes met each other first, and posted the load at the old time of their disks. They then caught up with the rest of the fabric, and the queue pairs counted that span. Only clients' messages were excused.

## Fix

A NIC that is catching up gives every queue pair its whole time again, by the same rule. It crosses a leap in parts, so that no deadline falls within one.

Restarting the NIC at the later time would have dropped packets on healthy links. Holding the load for a moment would not help if the spine starts later.

## Test

`live::load::a_rack_that_restarts_at_its_old_time_does_not_fail_its_load_as_it_catches_up`.

## Cost

None for measuring runs, which never leap.
