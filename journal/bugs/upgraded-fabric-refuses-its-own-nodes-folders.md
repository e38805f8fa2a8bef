# An upgraded fabric refused its own nodes' folders

Found by a review of what the documents admitted.

## How it showed

Both machines of an upgraded fabric kept only `DIR/nodes`. The folders were refused as another fabric's, although a fabric that was never upgraded carries on from them.

## Cause

A new `DIR` recognises folders by the bits of the fingerprint in their id. An upgrade changes the fingerprint, and keeps the id.

## Fix

Such a node stores the present fingerprint in its folder, and a new `DIR` accepts that too.

## Test

`live::upgrade::an_upgraded_fabric_carries_on_although_its_machines_have_kept_only_their_nodes_folders`.

## Cost

One more small file in the folder of an upgraded node.
