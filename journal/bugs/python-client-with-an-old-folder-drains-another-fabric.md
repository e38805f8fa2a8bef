# The Python client drained another fabric's inbox

Found by an outside trial of the live fabric and its clients.

## How it showed

Given the folder of a fabric that was down, `client.py` took and freed a message of the fabric that now had its address and token.

## Cause

It took only the address and the token from `fabric.json`. [The commands' fix](old-folder-drains-a-new-fabrics-inbox.md) had not been repeated there.

## Fix

It names the fabric's id in every `hello`, checks the host in `welcome`, and waits while the id is still `null`.

Three smaller differences between the clients went with that. `client.py` also reads `FABRIC_BENCH_TOKEN`, and says at once if a folder does not exist. `send` and `recv` prefer the folder's token to that variable, which may be a cluster's.

## Test

`live::clients::neither_client_takes_a_message_from_another_fabric_or_host_than_its_folder_names` gives both clients the same cases.

## Cost

None.
