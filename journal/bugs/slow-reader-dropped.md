# A slow reader that was dropped as silent

Found by an independent tester (a model).

## How it showed

A reader on a 10 Mbit/s link never passed a transaction of 25 MB.

## Cause

A reply behind a large batch stopped the reading of the connection, so the server saw no credits, and its timeout of 10 s expired.

## Fix

Only a second unsent reply stops the reading. A reader awaits one at a time.

## Test

`StreamMemoryTest.readerThatFetchesADefinitionBehindALargeBatchIsNotSilent`.

## Cost

One more reply of about 64 KB can wait for each reader.
