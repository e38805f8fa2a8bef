# A switch's file went to another whose name is the same up to its first dot

Found by an outside check of the imports and exports.

## How it showed

The file with the `hostname` `leaf1.pod2` turned ECN off on `leaf1.pod1.example.net`.

## Cause

The first device with the same first label won, before the path was looked at.

## Fix

Two names fit only if one is the other with a domain. The path decides among several that fit, and otherwise the file is refused with their names. Folders and `DEVICE_NEIGHBOR` follow the same rule. See [Journal 1870](../1870-whose-each-imported-value-is.md).

## Test

`import_sources::a_file_goes_to_the_switch_that_its_whole_hostname_or_its_folder_names`, `a_name_that_fits_two_devices_is_refused_with_both` and `a_neighbour_without_its_domain_is_the_device_of_the_graph` in the tests of `config`.

## Cost

A `hostname` in another domain than the graph's needs a folder with the graph's name.
