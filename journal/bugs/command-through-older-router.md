# A command through an older router skipped its checks

**Found by** an independent tester (a model). During an upgrade, a new `rollout revert` dropped rows, and `rollout start` ran a file's down section,
through a 0.3.0 router.

**Cause.** The router makes the checks, and `RolloutClient` preferred router0 whatever its release.

**Fix.** Commands that start or resume changes choose among routers of protocol revision 2, also after a failover, and are refused if none answers. A
value check is refused by a primary of an earlier revision. An older router can still take over a rollout whose driver is lost; a new record format
would prevent that, and would break its commands and its clients' DDL.

**Test.** `OutdatedCheckTest`.

**Cost.** Those commands are unavailable until one router is upgraded. `list`, `show`, `pause` and `cancel` work throughout.
