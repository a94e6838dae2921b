# A queued rollout dropped a column that was in use

**Found by** an independent tester (a model). A rollout with `--require-unused-for` waited behind a paused one. The column was used meanwhile, and
dropped when its turn came. The same held for the stream readers that `complete` checks.

**Cause.** The command collects uses from all routers and readers from all servers, once. The driver knows nothing of that.

**Fix.** Such a request says that it may not queue, and is refused atomically with the creation of the rollout. Checking in the driver was rejected:
after the loss of a router, its records are unknown, so every takeover would fail the rollout. `resume` does not repeat the check.

**Test.** `OutdatedCheckTest`.

**Cost.** The operator repeats the command after the other rollout. Two router requests have one more, optional, byte.
