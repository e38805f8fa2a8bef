# A replaced server worked beside its replacement

## How it showed

An outside trial of the operator's tools left it as a lead. A server's name was moved to a new machine, and the old machine then came back. In 200 probes, both said that they were healthy 25 times, and the replacement was unhealthy 106 times. No lost result was shown.

## Cause

The others answered any caller that gave a server's number. So both counted as that server, in majorities that need not overlap, and each kept removing the other's etcd member.

## Fix

A server exchanges no records with a caller once another has answered at that caller's address. The old one then has no quorum, and its log says to stop it. In the same trial it was never healthy, and the replacement was unhealthy 16 times.

## Test

`a_caller_is_refused_only_once_another_server_has_answered_at_its_address`.

## Cost

None. The old server is still answered until each other server has next called that address, and may take the replacement's etcd member out in that time.
