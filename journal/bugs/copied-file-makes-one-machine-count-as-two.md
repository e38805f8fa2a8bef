# A copied file made one machine count as two

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. Three servers on one machine had `machine = "alpha"`. One got the team's file again, which lacks that, and results were then called saved.

## Cause

A name and a boot id always counted as two machines. A name with the form of a UUID was taken for a boot id too.

## Fix

The count is that of the different names or that of the different boot ids, whichever is larger. It needs no state, so it holds for an empty disk too. `status` names the server that lacks a name.

## Test

`a_server_whose_file_has_lost_its_machines_name_is_no_second_machine` and `a_name_and_a_boot_id_may_be_one_machine`.

## Cost

One named and one unnamed server on different machines cannot save a result between them.
