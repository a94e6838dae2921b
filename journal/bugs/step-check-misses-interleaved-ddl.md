# Check a step against DDL between a rollout's statements

- Found by: an independent tester (a model).
- Symptom: Without `--allow-breaking`, a resumed rollout reset a default that other DDL had set after its first statement.
- Cause: Every difference since the first statement counted as the rollout's own.
- Fix: A changed effect is allowed only if a saved statement of the rollout introduced it.
- Test: `InterleavedDdlTest`.
- Cost: No more requests; not measured.
