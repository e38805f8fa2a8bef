# A token that ended in white space locked every client out

Found by an outside trial of the live fabric and its clients.

## How it showed

`live up` accepted a token that ended in a carriage return, or that had 1,100 characters. No client was ever let in.

## Cause

A NIC trims the line `hello`, and limits its length. `live up` kept the token as it was given.

## Fix

`token_as_carried` in the protocol says what a `hello` makes of a token. `live up` trims the end in the same way, and refuses a token that no line can carry. An upgrade trims a stored token too, and replaces one that cannot be carried.

## Test

`live::clients::a_token_is_either_refused_at_the_start_or_lets_clients_in`.

## Cost

None.
