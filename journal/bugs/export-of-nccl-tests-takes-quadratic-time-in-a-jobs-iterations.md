# The export of nccl-tests took quadratic time in a job's iterations

100 iterations took 0.4 s to export, and 800 took 21 s. An outside check of the limits on memory and time found it.

`Traffic::of` added each collective's time alone, and each addition sorted all the samples. It now gathers them first. The two take 0.1 and 0.5 s.

Speed is not tested in CI, so the check's script is the measurement, and the existing tests hold the results to what they were.
