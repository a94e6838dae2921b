# `stream` failed with only the admin secret

- **Found by** an independent tester (a model).
- **Symptom.** The manual gives that secret the streams, and servers accept it.
- **Cause.** The reader always presented the stream secret.
- **Fix.** It presents the admin secret if that is the only one of the two.
- **Test.** `OperatorCommandTest.adminSecretAloneReadsTheStream`.
- **Cost.** None.
