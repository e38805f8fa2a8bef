# `until` called a run with every message acknowledged incomplete

Found by an outside check of the packet engine.

## How it showed

Under `receiver_learns = "at-ack"`, a run that was stopped 20 µs after its last ACK was `incomplete`, with an empty diagnosis.

## Cause

A receiver hears of its last message out of band, and counted as busy until then. News of a failed message does the same.

## Fix

If every busy host is only waiting at the stop time, the engine asks a snapshot of each what it has left. If none has a message or an operation, the run ends with its epoch, as it would without `until`. An estimate is judged by the same test of its last records.

## Test

The engine's `a_run_whose_hosts_only_await_news_of_its_last_acks_has_finished`, which also demands the digest of the whole run.

## Cost

One snapshot of all nodes, in a run that is stopped while all its hosts wait.
