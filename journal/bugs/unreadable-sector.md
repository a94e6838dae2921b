# An unreadable sector ended its server after every start

- **Found by** an independent tester (a model).
- **Symptom.** Reads of one offset in a sealed segment gave EIO, and the server exited within seconds.
- **Cause.** The repair read the damaged bytes before it overwrote them, and any read error there was fatal, as in checkpoints and the member file.
- **Fix.** Readers that verify checksums treat an unreadable sector as missing bytes, which is damage. Other reads still fail: zeros from every read would have entered a restored checkpoint unnoticed.
- **Left.** A write that the disk refuses still ends the server. Tested with injected errors, not on a failing disk.
- **Test.** `DamageScanTest.unreadableSectorIsRepaired`.
- **Cost.** About 17 more failing reads, to find where the sector starts.
