# The messages of one htsim connection got a QP each under htsim's profile

## How it showed

An outside trial of the imports found it. Eight messages of one connection took most of a link that they shared with one other flow.

## Cause

The profile sets `nic.qps = "per-message"`, and the import forgot which lines had `msg`.

## Fix

The import lists the pairs of hosts that keep a connection, and `Fabric::qps_between` gives those one QP in every engine. Setting `nic.qps = 1` for such a file was rejected, since it would join the separate flows of other pairs.

## Test

`the_messages_of_one_htsim_connection_share_a_qp_under_its_profile`.
