# Whoever listened on a dead NIC's port got the token

Found by a review of what the documents admitted.

## How it showed

A NIC was killed, and another program listened on its port, as any user of the machine can. `send --dir` and `examples/client.py` opened the connection with the fabric's token. That token also opened all the user's other fabrics of several machines on loopback.

## Cause

A client's first line was the token, and a NIC did not have to prove anything.

## Fix

With `hello 2`, both ends prove with an HMAC that they know the token. Clients use it whenever they are given the folder, and never fall back. The proofs name the host, so they cannot be relayed to another NIC. A fabric of several machines on loopback derives its token from the user's secret and its own addresses.

## Test

`live::clients::whoever_listens_on_the_port_of_a_dead_nic_gets_no_token_and_no_payload_and_is_not_believed`, and `live::several_machines_on_loopback_share_a_token_that_only_their_user_can_read`.

## Cost

A connection takes one more round trip. A client that is given only an address still sends the token, since it cannot know the NIC's build or host. To replace a machine of an earlier fabric on loopback, give that fabric's token.
