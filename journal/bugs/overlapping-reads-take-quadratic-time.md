# The report took quadratic time in the reads that overlap

10,000 reads that start together took 0.6 s, and 80,000 took 29 s. An outside check of the limits on memory and time found it.

For each incast, the search for its first drop and trim walked all later incasts that overlap it. One pass backwards now carries the next loss of each network and priority. The two take 0.2 and 0.7 s.

`note_minor` had the same mistake for incasts with a deadline: it walked all the incasts to the host. It now keeps those that are under way in a heap, and stops adding once they could have built the queue.

Speed is not tested in CI, so the check's script is the measurement, and the existing tests hold the results to what they were.
