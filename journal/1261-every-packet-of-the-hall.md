# Every packet of `hall-16k`

## The question

Does the new core run `hall-16k` under `dcqcn` to its end in 20 minutes and 6 GB on 32 cores, and do the measured intervals hold its figures? The only exact run is of 8e71031c, whose tuner chose other algorithms.
This needs 32 cores that do nothing else for over half an hour, so it is asked of a borrowed machine.
