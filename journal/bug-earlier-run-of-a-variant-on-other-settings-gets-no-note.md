# An earlier run of a variant on other settings got no note

## How it showed

A reviewer of [the note on different settings](bug-earlier-run-on-other-settings-decides-the-verdict-unannounced.md) found it. A variant was run with slow receivers, that line was taken out of the scenario,
and `pfc-only` was run into the same folder. The variant failed with no note, although it passes on equal settings.

## Cause

The note left out every label that is not a built-in scheme's name.

## Fix

The note covers all labels. If only variants differ, it comes last.

## Test

`a_variant_that_ran_earlier_on_other_settings_is_noted`.

## Cost

The note is also given for differences that a variant's `set` or a profile makes on purpose. Figures, rankings and digests do not change.
