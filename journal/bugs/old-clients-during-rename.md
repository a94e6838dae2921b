# Consumers and commands of 0.3.0 during a rename

Found by an independent tester (a model).

## How it showed

During `--keep-old-names`, a consumer of 0.3.0 got different names from different shards, and its `rollout complete` skipped the check for readers.

## Cause

Later releases choose the name and make the check in the client.

## Fix

For such a reader, the server substitutes definitions with the old names, and omits the rename's rollout id, so that only the completion passes. Routers refuse that `complete`.
Refusing the reader was rejected: its only final refusals tell it to discard its checkpoint.

## Test

`StreamNamesTest.commandOfRelease030ReadsOldNamesAndCannotComplete`.

## Cost

Its batches are scanned on the event loop, and copied during a rename. If a rename is incomplete at the upgrade, such a reader returns to the old name.
