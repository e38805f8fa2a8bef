# The simulation took quadratic time in the writes under way

20,000 writes that start together took 0.3 s, and 160,000 took 17 s. An outside check of the limits on memory and time found it.

A client kept its writes in a vector, and removed each from the front. They are now in an ordered map. The two take 0.1 and 0.7 s, and no digest changes.

Speed is not tested in CI, so the check's script is the measurement, and the existing tests hold the results to what they were.
