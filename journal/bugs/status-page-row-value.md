# The status page showed a row's value

**Found by** an independent tester (a model): `/api/status` repeated "Duplicate entry 'alice@...'" from a failed rollout.

**Fix.** `RowValueRedactor` cuts an error where a value starts, since a value can imitate the end of the message. Errors of MySQL keep their text only if their number
is known to quote no value.

**Test.** `RolloutMonitorTest`. **Cost.** The page no longer names the key or column of such an error; `rollout show` does.
