# Late ACKs made a certain miss of a requirement that was met

## How it showed

An outside check of running searches found it. A broadcast took 709 µs for a limit of 800 µs, but with `stop_at_miss` it was stopped at 600 µs. Pauses had held up its ACKs for 0.5 ms.

## Cause

The bound counted a sender's bytes as unsent until they were acknowledged, with a fixed allowance of 100 µs.

## Fix

The bound goes by what each receiver still lacks. Counting deliveries by sender would not have been enough, since any amount of what was sent can be queued on the way. A delivery's record has no size, so a message counts as the largest until its ACK gives the size. Under selective repeat a QP may have eight of NCCL's slices incomplete, and without NCCL's schedule any number, so the rest then counts as taking no time.

## Test

`a_run_whose_acks_are_held_up_is_not_stopped_while_its_data_arrives_on_time`.

## Cost

A run with selective repeat is stopped later, or not at all, and so is a scatter. A gather is stopped earlier. None of that was timed.
