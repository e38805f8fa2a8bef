# A full server stayed out for good, although every run was deleted

## How it showed

An outside check of the operator's tools found it. One store of three filled, and the records of the runs that the others took then used up its reserve. After the sweep was deleted it still could store nothing.

## Cause

A server removes a file only once it has stored the record that releases it, and it had no room for that.

## Fix

A store that has used a quarter of its reserve hands files over, each once two other machines have checked and fsynced it. That needs neither a quorum nor a new record.

Taking only deletions while it is full lost. The store would have gaps in what it has read, and could not tell whether a later record uses a deleted result's file again.

## Test

`records_never_take_the_room_that_full_stores_need_for_a_deletion`.

## Cost

Some older results then have as few copies as the new ones, which is two of three servers. A store hands over nothing unless its records could be the cause, and no more than they take, so another program that fills the disk does not empty it.
The first version lacked that first condition. An existing test then hung, since a server that another program had filled gave away the one result that it was asked for.
