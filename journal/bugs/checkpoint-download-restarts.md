# A checkpoint download started again for ever

- **Found by** an independent tester (a model).
- **Symptom.** A rebuilt server stayed `recovering` if its peers took 3.4 s to read their checkpoints. Over a 40 ms link, it and `backup` restarted at each new checkpoint.
- **Cause.** The source verified the whole file before its first chunk, and the receiver changed peers after a fixed time. The source served only its newest file.
- **Fix.** The source keeps a file open while it is downloaded, and verifies it chunk by chunk. A late first chunk is accepted from either peer. Each timeout that discards progress lengthens the next, also for `backup`.
- **Left.** A download moves 128 KiB per round trip. A rebuilt server still starts again if the primary prunes past the checkpoint first.
- **Tests.** `CheckpointDownloadTest`, `CheckpointStoreTest`.
- **Cost.** A replaced checkpoint occupies disk space until one to two minutes after its last download.
