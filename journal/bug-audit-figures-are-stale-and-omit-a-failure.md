# The published audit was stale, and its history left out a loss

## How it showed

`docs/promises.md` gave a run that was 554 commits old and had 64 checks. The history lacked the run in which a power loss undid `buffer.json`.

## Cause

Neither page was updated when the audit was repeated.

## Fix

The audit was run again on commit 92ed0e7c, and the page has those figures. The history has the older run and that loss, and says that not every run
was written down. The audit must be run again after further fixes.

## Test

The fix is to two pages, and only the bug's own script checks it. That script compares the number of checks, and cannot tell whether the audit was
run.

## Cost

None.
