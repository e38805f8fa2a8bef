# A fitted file turned plain hosts into GPU servers

## How it showed

An outside trial with other people's logs found it. An incast that needs 587 µs on its link ended in under 40 µs, over NVLink.

## Cause

The file's `servers.scale_up_rate` created the `[servers]` table, whose presence groups hosts into servers.

## Fix

If nothing but the scale-up rate of included files makes up that table, it is left out. That also mends the files that were fitted earlier.

## Test

`a_fitted_scale_up_rate_makes_no_servers_of_plain_hosts`.
