# A host without a link stopped every NIC after `down` and `up`

Found by an outside trial of the live fabric and its clients.

## How it showed

After `down` and `up`, every NIC waited for ever for a running host that had no cable. That host's own clients never got an answer.

## Cause

A NIC's evidence is complete only once a leaf has answered it, and this one had no leaf. Restarted NICs waited for it, although they ignore what a host without a path to them says.

## Fix

A restarted NIC calls only the hosts that have a path to it. A host without a cable stands in for its own leaf, so it refuses a `send` at once.

## Test

`live::ending::a_host_without_a_link_answers_its_clients_and_holds_up_no_other`.

## Cost

None.
