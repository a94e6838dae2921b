# Queued rollouts exhausted a router's heap

**Found by** an independent tester (a model). Each driver holds its parsed script, so twenty queued files ended one router, and then the one that took over.

**Fix.** `ScriptBudget` limits the scripts of all unfinished rollouts, atomically with each creation. Small scripts have a limit of their own, so a paused large
rollout excludes no ordinary DDL. A router parses and checks one large script at a time. Dropping the parsed form while waiting would not have bounded running rollouts.

**Test.** `ScriptBudgetTest`. **Cost.** Such a `start` gets 9004. Each creation reads the queue once more.
