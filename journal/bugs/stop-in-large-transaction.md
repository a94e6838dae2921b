# Confirmed rows that repeat after SIGTERM

Found by an independent tester (a model).

## How it showed

`stream --exec` stopped inside a MySQL transaction above 1 MiB, exited with 0, and repeated its confirmed rows.

## Cause

The checkpoint advanced only at the end of a transaction.

## Fix

The last checkpoint also covers the confirmed parts, as it does for a file.

## Test

`MysqlStreamTest.stopInsideALargeTransactionRepeatsNoAcknowledgedRow`.

## Cost

The next run starts inside that transaction.
