# A router's warm-up exhausted its heap, and counted errors

Found by an independent tester (a model).

## How it showed

With rows of 8 MB, about one start in three ended in `OutOfMemoryError`. With text keys of digits, a router without clients counted errors.

## Cause

The warm-up's sessions read whole rows outside the memory budget, and compared text keys with numbers.

## Fix

It reads only the key of a table with a large-object or JSON column, and looks up only integer keys.

## Test

`WarmUpTest.textKeysOfDigitsCauseNoError`, seen to fail without the fix. Large rows have no quick test; the tester's script passed 20 starts with the fix.

## Cost

Less code is warm if every table has such columns or keys. Not measured.
