# `client.cnf` kept the former password

Found by an independent tester (a model).

**Symptom.** After the documented change of `application.secret`, the printed `mysql` command got error 1045.

**Cause.** The file was written only at creation.

**Fix.** A router's start updates the password, quoted if necessary, and keeps the other lines.

**Test.** `CredentialChangeTest.clientFileFollowsTheApplicationSecret`.

**Cost.** Two small reads at a router's start; not measured.
