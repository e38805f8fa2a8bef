# An estimate priced an unlikely timeout at nothing

Once [a load's stall needed a chance of 2%](../1160-packets-answer-the-gaps.md) to become a gap, a sampled run said that a flapping link which a job used lost 0 GPU-hours a year.
A mark can accept a small chance, but a cost is an expectation, and that timeout is 3,000 iterations long.

An estimate now records the timeout that is possible at all, and puts no price on a failure that can cost one. `an_estimate_puts_no_price_on_a_flap_whose_timeout_it_cannot_show` found this under the `ideal` profile, and is unchanged.
