# CRASH-11: unknown fields of a request were ignored

Found by the model tester `guards`.

## How it showed

A write with an unknown field in `Request` or `WriteID` applied (`guards/stream-ignores-unknown-fields.sh`).

## Cause

`Request.Validate` checked only the messages inside those.

## Fix

It checks both.

## Tests

Two cases of `TestValidate`, which fails on 729ebc2.

## Cost

A later release may send a new field of those messages only to nodes that know it.
