# Under one `config_db.json` for all switches, the export configured the wrong ports

Found by an outside check of the imports and exports.

## How it showed

A graph from LLDP had `etp5` for `Ethernet16`. The scenario kept the aliases, and the export numbered the ports afresh, or keyed its tables by `Ethernet5/1`.

## Cause

Aliases were replaced only for a switch with a file of its own.

## Fix

They are replaced for all switches. With a shared file that happens once it is known which devices are switches, since a host's port may have the name of an alias. An alias that is also another port's name counts as an alias if that switch's other cables use aliases.
The export never keys a table by an alias, and reports each name that it had to guess. See [Journal 1871](../1871-names-of-ports-in-an-export.md).

## Test

`import_sources::one_file_for_all_switches_turns_their_aliases_into_names` and `round_trip::an_alias_is_never_a_key_of_sonics_tables_and_the_guess_in_its_place_is_reported` in the tests of `config`.

## Cost

None.
