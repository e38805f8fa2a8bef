# What a deletion takes

## The problem

An outside trial lost results through `runs delete` in three ways: a refusal after 500 results had gone, a command that was slow, and a rollback with memory.
In each, the deletion took something that a user had reason to think was there.

## Naming what the user saw

| Option | Outcome |
|---|---|
| The time of submission, as before | It does not change when a run gets a result |
| The cluster's revision from before the listing | A record can settle after a listing and still have an earlier Lamport time, and a renewal has the earliest time that it can |
| A version in every answer | A result's record would then seem to change whenever it is reused, and callers compare records |
| **A version that the caller asks for** | Chosen. It is a hash of the ids of the run's live results, of the submissions that name it, and of whether the run is queued |

A server takes the version before it reads the record. A change between the two therefore keeps the run.
Two tries of one save have one id, so a late try does not defeat a deletion.

## Recording every reuse

Servers that were rolled back with their memory are the same as servers at an earlier time. So no test on boots can say when a reuse needs a record, and every reuse gets one.

That record must outlive a deletion that did not know of it. [Journal 170](170-reviewing-one-truth.md) let a deletion at the same moment take it, since the files were going. The two cases look the same, so the files must now stay.

| Option | Outcome |
|---|---|
| Check and pin the files on their servers, as a save does | Each repeat of a sweep would read all of its bundles three times, and fail while their holders are away |
| No record, but a deletion does not count against a sweep that it has not seen | A store drops the result as soon as it has the deletion, so the outcome would depend on the order of arrival |
| **The sweep's own record is the pin** | Chosen. It is written first, and a run that is wanted releases no files |

A deletion that knows of the submission takes the renewal and the files. One that does not know of it takes neither.

## A run that is simulated again after the rollback

A deletion takes an unseen result of a submission that it has answered, so that an unconfirmed first result does not return. After a rollback with memory, a confirmed result has the same form.
Marking each confirmed result with a second record would double the writes of every commit. The deletion now has its wall-clock time, and spares a result that ended later. The clock can only make it take less.
If the clocks went back with the snapshot and were not set again, that result can still be taken. If one server's clock is far ahead, its unconfirmed result can return.

## Cost

In an outside trial on a busy machine, repeating a sweep of 3,000 finished runs took 6 to 8 s, and 2.1 s with c35146c9. The new program may not have been a release build. None of the losing options was built.
