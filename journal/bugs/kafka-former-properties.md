# Kafka properties that the offsets did not record

Found by an independent tester (a model).

## How it showed

A table that was added at the first start after 0.4.0 got no existing rows. Setting `new.names` during a rename left the new column NULL in the sink.

## Cause

Offsets of 0.4.0 lack the globs, and no offset had `new.names`.

## Fix

The task asks the primary, with the new request `DescribeReader`, for the reader's recorded filter and the tables that have aliases. A difference from 0.4.0's filter is committed before
the new reader replaces that record. Sending all tables at every upgrade was rejected for its cost; it remains the fallback without a usable record.

## Test

`OffsetMigrationTest`.

## Cost

A connector that is upgraded before its servers, or has over 1 KB of globs, sends all tables once more. See also [a change from such a list to `*`](kafka-long-globs-during-upgrade.md).
