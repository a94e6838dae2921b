# `/health` was 200 while no write could commit

- **Found by** an independent tester (a model).
- **Symptom.** With `fdatasync` hung on both replicas, every write failed and every node was healthy.
- **Cause.** Health depended on roles, and the replicas still answered heartbeats.
- **Fix.** A server is unhealthy once its entries have waited 5 s without any sync ending, or on a primary without any commit.
- **Left.** `status`, `cluster wait` and the routers still go by roles.
- **Test.** `SlowReplicationTest.everyServerReportsAStallWhileBothReplicasDisksHang`.
- **Cost.** A primary is also unhealthy while one entry takes over 5 s to reach a replica.
