# One server with the old token ended workers and commands

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. One of five servers came back from an image. About one command in five exited with 2, and 6 to 10 of 12 workers ended.

## Cause

Any one server's refusal of the token was final.

## Fix

It is final only from a majority, as that of a build is. `status` says which server has another token.

## Test

`a_server_that_comes_back_from_before_a_new_token_gives_the_old_one_nothing_and_stops_nobody`.

## Cost

A wrong token is shown to most servers and not to one. While most are down, it gives the exit code 3 and not 2.
