# A client's message was paced below one packet in each RTO

## How it showed

An outside trial of the NIC's recovery found it. With a long `nic.give_up_after`, a message of 150 packets was undelivered after 450 RTOs.

## Cause

The limit on the pacer for all queue pairs had replaced the stricter one for clients' messages.

## Fix

A client's message again sends a packet at every RTO.

## Test

`a_request_is_delivered_soon_after_an_outage_has_shrunk_the_window_to_its_minimum` in the model's tests also has a long `nic.give_up_after`.
