# Key changes that pass the check, and records lost at a refusal

Found by an independent tester (a model).

## How it showed

A key column that was replaced by another of the same name, and a table that was replaced in two statements, did not fail the task. A refusal dropped the records of its batch, at every restart.

## Cause

The check compared the two sides of one statement, by name and type. `poll` threw before it returned what it had collected.

## Fix

An `ALTER` must keep the key columns' ids. The offset remembers a digest of the key of each name that ends. `poll` returns its records, and throws at the next call.

## Test

`KafkaDdlTest.taskFailsAfterDeliveringTheEarlierRecords`.

## Cost

A name that ended over 1,000 names ago, or under 0.4.0, is not checked.
