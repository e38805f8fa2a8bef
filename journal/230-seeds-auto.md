# How many seeds a verdict takes

## The problem

One seed can put another scheme first than five do. On `starter`, `hpcc` meets both requirements on seed 1, and fails one within ten seeds.
On `kestrel`, the bus bandwidth of `dcqcn` ranged from 3.67 to 6.13 GB/s over eight seeds. A user who adds seeds by hand until the call is `clear`
tests the same data several times, so the stated 95% no longer holds.

## The options

| Option | Judgement |
|---|---|
| The fixed test, repeated after each round | Not valid. Each look has its own 5% of error |
| A confidence sequence, valid after every seed | Not built. It pays for looks that we never take: one seed of two schemes cannot fill a machine |
| O'Brien and Fleming's boundary | Not built. It spends almost nothing at the first look, where plain cases should end |
| **An equal share of the error at 5, 10 and 15 seeds** | Chosen. It is Bonferroni's bound over the looks, so it is one factor in the family of the existing intervals |

The call alone could not be the rule. A `trade_off` says that each scheme is surely better at something, and not that their order is sure.
So there is one more interval, on the figure that orders the two: the size of their misses, or else their score. It also shows when they are level.

The verdict must follow from the run folders alone, or `report` would narrow the intervals again. So each summary says `auto_seeds`, and the rule is part of the
verdict and keeps no state. A scheme that was dropped comes back by itself if the leader changes. The last look's measuring is reused for the report.

## Measured error rates

`cargo test -p fabric-verdict --test auto_seeds -- --nocapture` draws 2,000 cases for each row. Figures are log-normal and independent between schemes.

| Truth | Noise | Wrong and called settled | Settled | Mean runs |
|---|--:|--:|--:|--:|
| Equal, no requirement | 2% | 2.0% | 100% | 12.4 |
| Equal, both fail | 2% | 2.1% | 100% | 16.7 |
| Equal, no requirement | 20% | 3.9% | 3.9% | 29.5 |
| Equal, both fail | 20% | 3.3% | 3.3% | 29.6 |
| Equal, both near the limit | 20% | 3.2% | 3.2% | 29.6 |
| An even trade-off | 10% | 4.2% | 5.7% | 29.4 |
| Reads 2% slower | 10% | 1.3% | 6.1% | 29.4 |
| Reads 5% slower | 10% | 0.8% | 12% | 29.0 |
| Reads 11% slower (level counts as wrong) | 5% | 0.7% | 99% | 18.4 |
| Reads 20% slower (likewise) | 20% | 0.6% | 37% | 27.6 |
| Reads 30% slower | 10% | 0.2% at most | 100% | 15.8 |
| One scheme, which one seed in ten fails | 10% | 3.7% | 82% | 9.5 |

The price is power: with 20% of noise, 15 seeds settle a difference of 20% only a third of the time. The verdict then says so.
Figures with rare outliers were not drawn. No rule sees an event that none of its seeds had.
