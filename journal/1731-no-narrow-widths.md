# An interval that may miss one time in twenty decides nothing

## The problem

Runs that were like the halls had widths that held 19 figures in 20, with no allowance for luck. On 693 new halls those missed 320 of 11,197 times, and the widths for any run 7 of 24,928. Which run was "like the halls" went by four tests, and six bugs got past them.

## The change

The narrow rows are gone, with the code that chose them, the effect `outside_halls`, and the rules by which halls kept their widths round faults. Every row is now for 999 in 1,000.

The wide rows alone still missed in two of the reported cases, so two allowances follow from the run's own figures:

| Case | Interval with the wide row | Packets | Allowance |
|---|---|---|---|
| A ring meets a read only in the fluid model | 51 to 140 GB/s | 191 | An untested figure of collectives reaches that of the fastest. We first left out only the slowest, which does nothing if all later collectives stay slow |
| Only the fluid model's tail has reads that CNPs have cut | 240 to 807 µs | 174 | The luck of marks can take a tail away, however many reads there are. We first stopped it at the fluid median, which was 175 µs |

## What packets in the fluid model's state may do

They narrow an interval only for a load that they have measured. A figure that they have not tested has the fluid model's width. Windows answer for spraying round faults only for the tags that they have had, where any tag that they had not had was spared too.
At full coverage, one function now finds all gaps, and names those that spans close. A new gap therefore stays open.

A sampled run that fails is now done again with packets if `max_exact_work` pays for that, unless packets have already shown the miss. A run does not know whether its failure decides a choice, so all are confirmed, in sweeps and searches too. A search screens its candidates with fluid runs, so few of its sampled runs fail.
