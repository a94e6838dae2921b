# `--at TIME` gave a replaced definition after an unseen switchover

Found by an independent tester (a model). The leader could not reach the new primary, and answered for the current time from the read-only former one.

**Cause.** The log counted as current whenever the followed server had nothing pending, also if that server had not answered.

**Fix.** The followed server must answer. Unless it is writable and has a replica, no other server may have more, and if it is read-only all must answer.

**Left.** An observation can be 500 ms old, or 3 s if the server has become silent.

**Test.** `MysqlTimeTest.definitionIsRefusedWhileOnlyTheFormerPrimaryIsFollowed`. **Cost.** Recent times are refused in those states.
