# The timeout of a clear-to-send that was overtaken was not traced

## How it showed

Once each port had its own random numbers, `flowlets_that_overtake_each_other_under_go_back_n_are_not_put_down_to_the_scheme` failed. An iteration took 4.3 s, and 99.9% of that was "not traced".

## Cause

A go-back-N receiver had discarded a clear-to-send that came early, and it waited for its timeout. A clear-to-send has no records, and only the silences of a slice's own QP were searched for timeouts.

## Fix

With flowlets, a slice that was ready and cleared for nearly a timeout before it started has waited for one, unless there was a fault or a drop between its hosts.

## Test

That test, unchanged.
