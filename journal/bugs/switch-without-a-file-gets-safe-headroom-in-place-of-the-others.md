# A switch without a file got safe headroom in place of the others'

## How it showed

An outside trial of the import and the export found it. An incast under a leaf without a file dropped nothing, although the other leaf had too little headroom.

## Cause

Cables with no configured port had no headroom, so it was computed, without a note.

## Fix

They get the others' headroom for their speed and length, or for the next greater length, and the others' length if they have none. Headroom that must still be computed gets a note.

## Test

`a_switch_without_a_file_has_the_headroom_of_the_others`.
