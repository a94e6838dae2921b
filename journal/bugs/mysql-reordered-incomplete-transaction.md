# A commit before a partly saved transaction was taken for a fork

Found by a developer (a model). The shard stopped after a promotion if the last saved transaction was incomplete or an open `XA PREPARE`. Nothing was lost.

**Cause.** `mysql-reordered-commits.md` skipped the saved transaction when it arrived, which these two need again. No record may divide an incomplete one.

**Fix.** A dump of its own completes a partly saved transaction first. A reordered `XA PREPARE` is read again.

**Tests.** `MysqlResumeTest.commitBefore*`. **Cost.** One more connection and check after an interruption inside a transaction.
