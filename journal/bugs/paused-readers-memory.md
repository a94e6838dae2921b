# Paused readers held working memory

Found by an independent tester (a model).

## How it showed

With five readers paused during a 30 MB transaction, a healthy reader stopped at the next one.

## Cause

An unsent batch kept its reservation until the reader had been silent for an hour.

## Fix

A reader with an unsent large batch is disconnected after 10 s of silence. A running reader sends credit every 5 s, also while a batch arrives.
A tester (a model) then found that a snapshot reader kept its batch for 2 minutes. It has the same timeout now, and repeats its snapshot (`silentSnapshotReaderLosesItsLargeBatch`).

## Test

`StreamMemoryTest.silentReaderLosesItsLargeBatch`, seen to fail without the fix.

## Cost

Such a reader reconnects when it resumes. Others can still wait 10 s for the memory.
