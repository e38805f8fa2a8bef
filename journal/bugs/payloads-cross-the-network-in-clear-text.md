# A live fabric's payloads crossed the network in clear text

## How it showed

A relay between a client and its NIC read the payload. Links and the copies of journals were not encrypted either, and a client that was given only an address sent the token to whoever listened there.

## Cause

Neither the clients' protocol nor the nodes' had encryption. Their proofs of the token covered only the start of a connection, so someone on the path could also take it over afterwards.

## Fix

Every connection between machines uses TLS, under a certificate that the listener proves with the token. The commands and `client.py` always use it, and a NIC refuses clear text from another machine. [Journal 950](../950-tls-for-the-live-fabric.md) has the design and its cost.

## Test

`live::encryption` puts relays in front of NICs and between two machines. `credentials::tests` and `stream::tests` change the certificate and add bytes.
