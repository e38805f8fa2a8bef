# `live down` ended an earlier build's nodes and then refused

## How it showed

An outside trial of the clients and connectors found it. The record had a user's note.

## Cause

The early check was skipped for every folder that needs an upgrade.

## Fix

It is skipped only where the upgrade moves the record away.

## Test

`a_users_file_in_the_record_is_refused_before_the_folder_is_upgraded`.
