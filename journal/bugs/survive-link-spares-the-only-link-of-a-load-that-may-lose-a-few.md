# `advise --survive link` spared the only link of a load that may lose a few messages

## How it showed

An outside trial of the fixes to verdicts found it. The load could lose 5 of 50, and one cut lost all.

## Cause

The search for a fatal link asked only whether one message may be lost.

## Fix

It counts the messages that need each link.

## Test

`the_only_link_of_a_load_that_may_lose_a_few_messages_is_cut`.
