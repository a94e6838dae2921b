# `cluster up --set` rewrote `cluster.yaml` although a port was busy

- **Found by** an independent tester (a model).
- **Symptom.** The command failed, and the setting stayed.
- **Cause.** In an existing directory, ports were checked only when the nodes started.
- **Fix.** They are checked before settings or MySQL servers are written.
- **Test.** `OperatorCommandTest.upWritesNoSettingIfAPortIsBusy`.
- **Cost.** One more bind of each port.
