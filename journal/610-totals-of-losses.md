# What a condensed run keeps so that its answers are exact

## The problem

Seven bugs had one cause: readers took a thinned table for a whole one. Counters showed 64 of 8,325 drops, four incasts that had dropped packets were cleared,
and `paused_share` was 8.04% for 6.56% in one run and 0.696 for 0.941 in another. The test of condensed runs compared only metrics.

## Drops and trims

Readers ask how many packets two hosts lost during a message, and when an incast lost its first.

| Option | Outcome |
|---|---|
| Counts for each port, priority and cause | They mend the counters and nothing else. Not built |
| Totals for each millisecond | A read lasts a fraction of that, so every count would be a range. Not built |
| Never thinning | A lossy run's folder would grow with its packets. Not built |
| Simulating again for every answer | It doubles the time of `run`, and needs the disk that condensing saves. Not built |
| Totals that end wherever a question can begin or end | Chosen |

The recorder learnt of a message only at its end, so hosts of a condensed run now record `Posted` for messages that are not slices.
Rows hold nanoseconds and records picoseconds, so a loss waits for the end of its nanosecond before it joins a total.
Slices have no such record, because it would add billions. The drops during a failed slice may therefore be only a lower bound, which `LossCount` carries into the words.

`CappedTable` has no way to read its rows alone. A pass returns a `Coverage` that must be used, and that shows whether an earlier version left losses unrecorded.

## Which collectives a transfer carried

| Option | Outcome |
|---|---|
| Joining only consecutive collectives | With four QPs no row would ever be joined. Not built |
| Numbering the collectives as the recorder sees them | It needs a pass across all shards. Not built |
| A series for each call of a program, with a pattern of 64 bits and a period | Chosen. A collective's place follows from the job's numbering |

A series is now one size of one operation, so a trace with many sizes has more transfers than before.

## Results

`commands_answer_alike_on_both_forms_of_random_scenarios_with_faults` compares metrics with their sources, incasts, `check`, exports and the counts of `explain`, with budgets of 64 rows.

We guessed that an incast needs only the samples of the queue in front of its receiver. With those alone, 10 of 33 scenarios gave some incast another first pause, and 6 another answer:
the spared queue was then the deepest one known, and took the blame for other pauses. Sparing all that a pausing switch records left 3 of 128 scenarios with another first pause.
The first incast that differed in each had the same answer.

## Cost

Every run folder has one more file. A condensed packet run holds 3 ms of thinned samples and paths in memory, and keeps those of switches that pause during incasts.
After a fault it also keeps the first and last paths of sprayed connections. None of this was measured at full size.
