# Status 0 without the output

Found by an independent tester (a model).

## How it showed

On a full disk, `schema diff --repair > repair.sql` left a truncated script and exited with 0.

## Cause

`System.out` hides write errors.

## Fix

`Main` checks it before it exits, except for a pipe, which its reader may close on purpose.

## Test

`OutputErrorTest`.

## Cost

None.
