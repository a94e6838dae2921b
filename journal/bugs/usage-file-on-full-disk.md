# A full disk hid the uses of a column

**Found by** an independent tester (a model). A router started and stopped without being able to write its usage file. The next one took the old file for complete, and `--require-unused-for` dropped a column in use.

**Fix.** A router that cannot rewrite the file deletes it, and does not start if that fails too.

**Test.** `UsageRecorderTest`. **Cost.** The earlier uses become `unknown`.
