# Two old disks that were once trusted expelled three working servers

## How it showed

An outside trial of the operator's tools found it. Two of five servers came back from a backup that was taken after `--trust-this-disk`. The three good ones exited, and the two waited for a server that had been removed long ago.

## Cause

The note of the operator's word was in the backup, and let servers that had not caught up overrule any list.

## Fix

Such servers overrule a later list only if every server of their own answers, and most of the later one's are not working. Otherwise they take it up, once most of its servers work or all answer.

## Test

`old_disks_that_were_once_trusted_take_up_the_later_list`.

## Cost

Trusted servers that have all restarted give way to a later list that is working. Their results are handed over.
