# A refused deletion of a large sweep deleted 500 results

## How it showed

An outside trial of the operator's tools found it. `runs delete --sweep` on 1,200 results and one queued run exited with 2, after it had deleted 500 results.

## Cause

The command sent 500 runs at a time, and only the server looked for runs that had not ended, in each request alone.

## Fix

The command checks every run before it sends any. A run that is queued after that check has another version, so it is left alone and refuses nothing.

## Test

`a_refused_deletion_deletes_nothing_although_it_would_take_several_requests`.

## Cost

None.
