# The HTTP API answered bad requests in plain text

## How it showed

An outside trial of the clients found it, with a short id and a negative limit.

## Cause

axum's own refusals reached the caller.

## Fix

One layer gives every error below `/api/` the documented form, and keeps its status. That covers unknown paths and methods too.

## Test

`a_request_that_the_api_cannot_read_gets_an_error_in_json`.
