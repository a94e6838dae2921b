# `CONVERT_TZ` stayed broken after a lack of file descriptors

- **Found by** an independent tester (a model).
- **Symptom.** After a burst of connections, each `CONVERT_TZ` closed its connection until the router restarted.
- **Cause.** The JDK opens its time zone file in a class initializer, which never runs again after a failure.
- **Fix.** The router loads the time zones before it listens.
- **Tests.** No Java test; a script that lowers the limit of a running router shows it.
- **Cost.** One file read at start. Not measured.
