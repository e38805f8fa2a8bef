# A server took more headers from a stranger than its limit

## How it showed

The outside check of the promises sent 100 kB of headers without the token, and got 401. The documents allow 64 KiB (P11.8).

## Cause

The limit was only the size of the HTTP library's buffer, which is checked between reads. One read can take the buffer past it.

## Fix

A request whose target and headers exceed 64 KiB gets 431, before its token is looked at. The documents now say that up to about twice that may be
buffered first.

## Test

`intruder::floods::headers_just_over_the_limit_are_refused_however_they_arrive` in the command's tests. It failed before the fix.

## Cost

None.
