# The status page was green over problems, and gave false times

Found by an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| Green over a stalled reader at first look, and over drift after a router's restart | Both need two observations, and one counted as "none" | The report is incomplete until the second |
| A second stall had the time at which the page was opened | Progress across a gap in the surveys was dated at its end | That time is marked "or earlier" |
| "2 servers are down" since the first went down | The earliest member's time | The latest |
| No drift on the only shard that a paused rollout had reached | Only shards at the same stage were compared | `StageDifferences` reports columns and indexes that the script does not name |
| Stopped MySQL appliers, a stopped shard's schema and dead MySQL servers looked healthy | The page used only Schemalog's own roles | It applies each shard's source status |
| MySQL's writes "fail"; a dropped reader "has exited" | Texts for stand-ins; a guess | Reworded |

Replaying the script to compare the stages would also find changed types, but any difference between that replay and the real rollout would raise a false alert. So a type that drifted only there shows once a second shard is reached, as does any drift beside a revert or a script that replaces tables.

**Cost.** The header says "still checking" for about 4 s after a router starts.

**Tests.** `ReaderMonitorTest.stallAfterAGapInTheSurveysHasNoExactTime`, `SourceProblemsTest` and `DriftPageTest.driftOnTheOnlyShardThatAPausedRolloutHasReachedIsShown`. The first look, the group's time, the stopped shard's schema and the texts were checked only with the tester's scripts.
