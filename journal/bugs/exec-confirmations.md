# Signals and exit statuses that ignore the confirmations

Found by an independent tester (a model).

## How it showed

`stream --exec` reported a change as passed while its command had stored none of the earlier rows, so a consumer without the old code got old rows. After SIGTERM, a failed command gave status 0.

## Cause

The signal followed the reader's polls. A stop turned every check of the command off.

## Fix

The signal follows the saved checkpoint. After a stop, unconfirmed lines fail, and so does any status but 0 and those of the two signals.

## Test

`StreamExecTest.reportsAChangeAsPassedOnlyOnceItIsConfirmed` and `reportsAFailedCommandAfterSigterm`.

## Cost

The signal comes up to 0.5 s after the confirmation. Ctrl-C gives status 1 if it ends a command that has unconfirmed lines.
