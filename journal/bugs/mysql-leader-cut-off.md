# A leader that could not reach MySQL kept its role

Found by an independent tester (a model). History and streams waited although two servers could have followed.

**Cause.** Elections know nothing of MySQL.

**Fix.** Each follower reads the leader's source status every second. If it reaches a primary with a replica and the leader does not, it asks for the
role. A former leader does not ask for the role back until it reaches what the leader does. A leader that resigned by itself would rotate the role
throughout every outage of MySQL.

**Test.** `MysqlConfigurationTest.followerTakesOverFromALeaderThatCannotReachMysql`. **Cost.** One request a second from each follower, and a
connection attempt for each server that is down.
