# `hpcc-fct` gave a sprayed message a slowdown under 1

## How it showed

An outside trial of the exports saw 0.2.

## Cause

The ideal time was ns-3's, which is that of one path.

## Fix

A message that may take several paths has the run's own ideal time.

## Test

`validate::a_sprayed_message_is_not_exported_as_faster_than_its_ideal`.
