# A long scenario made its own run unreadable

A scenario of 6.8 MB with 130,000 faults was stored as 17.8 MB, and `report`, `explain` and `--resume` refused that as "over 16 MiB of TOML". An outside check of the limits on memory and time found it.

The resolved scenario spells out every default, and was read under the limit for inputs. A text that has the keys which every resolved scenario has is now read up to the 1 GiB of any file of a run folder, and no folder is begun with a longer one. See [journal 1890](../1890-reading-what-was-written.md).

The test is `a_resolved_scenario_that_is_longer_than_any_input_is_read`.
