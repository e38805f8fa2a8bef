# Estimates charged a whole timeout for a short outage

## How it showed

An outside trial of the estimates found it. A server's link was down for 100 µs of a read. Both estimates said 67 ms where packets take 176 µs.

## Cause

Every QP without a route waited for its timeout, even if the route came back at once.

## Fix

A QP takes a returning route at once if it would still be sending then, if it waits for its own link, or if it sends tail loss probes.

## Test

`recovery::a_qp_goes_on_without_a_timeout_if_it_has_more_to_send_when_its_route_returns` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change. Marks are unsure if a fault strikes a busy host, because luck still decides some timeouts.
