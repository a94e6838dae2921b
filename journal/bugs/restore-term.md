# Two restores in the same term

Found by an independent tester (a model).

## How it showed

After two restores of one backup, `stream --from POSITION` accepted a position that the second had discarded, and skipped rows.

## Cause

The term was the greater of the backup's plus 1,000,000 and the seconds since 2026. For 11.5 days after a restore the first operand won, so the clock
separated nothing.

## Fix

The clock counts microseconds, and so passes that operand in a second. A random number below 1,000,000 is added for a clock that is wrong or stopped; two
restores then share a term with a probability of about their elections divided by 1,000,000.

## Test

`BackupTargetTest.twoRestoresOfARestoredClustersBackupShareNoPosition`.

## Cost

A restored cluster's terms have 14 digits instead of 8, and take 3 more bytes in a message. They stay below 2^53 for 285 years. The effect on speed was not measured.
