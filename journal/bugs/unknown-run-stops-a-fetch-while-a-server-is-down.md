# An unknown run stopped a fetch while a server was down

## How it showed

In an outside trial with one server down, one unknown id made `runs fetch` fetch none of the other runs.

## Cause

The other servers answer that they cannot tell whether the run exists, and the command went on only after a sure denial.

## Fix

If the cluster still answers, the command reports that id, fetches the rest and exits with 3.

## Test

`a_fetch_goes_on_past_an_unknown_run_while_a_server_is_down`.

## Cost

Each such id is still tried for 20 s.
