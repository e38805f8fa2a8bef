# The import dropped the second line of a cable in silence

## How it showed

An outside trial of the import and the export found it. A cable that was listed from both ends had only the first line's rate and length.

## Cause

`Plan::check_ports` dropped the second line unread. Among files, the first value won without a note.

## Fix

`Cable::merge` joins any two accounts of a cable. Where they disagree it takes the slower and the longer, with a note.

## Test

`a_cable_that_is_listed_twice_has_the_attributes_of_both_lines`.
