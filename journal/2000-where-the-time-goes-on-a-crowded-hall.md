# Where the time goes on a crowded hall

## The questions

These need machines that run nothing else, so they are answered on borrowed ones.

1. How long do the verdicts on `hall-crowded` and `hall-16k` take on 32 cores before any work on speed, and where does that time go? One machine of 32 cores answers that.
2. How long do they take afterwards, and are the answers the same?
3. How long does `hall-crowded` take on twelve workers of 8 cores, with a second user and five faults?
4. Does `hall-16k` end at full coverage on 328 cores, and does it agree with the exact run?
