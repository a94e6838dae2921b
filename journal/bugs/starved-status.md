# A `status` that was short of CPU reported healthy nodes as down

- **Found by** an independent tester (a model).
- **Symptom.** Seen with TLS, while signals gave the command a small share of each 100 ms.
- **Cause.** The 2 s timeout included the command's own handshakes and pauses.
- **Fix.** A call to many nodes counts its timeout in ticks of 10 ms, each scheduled when the last has run.
- **Test.** `CallTimeoutTest.pauseOfTheCallerDoesNotMakeANodeAbsent`.
- **Cost.** A starved caller waits longer for a paused node.
