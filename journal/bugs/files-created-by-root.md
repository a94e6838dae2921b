# Root left files that the service user could not read

Found by an independent tester (a model).

**Symptom.** After `restore` or `cluster replace` as root, `cluster.yaml` and the new data belonged to root.

**Cause.** They are private files of their creator, and `cluster replace` also starts the server as its own user.

**Fix.** A file or directory that root creates gets the owner and group of its parent, unless everyone can write that. This includes backups.

**Rejected.** Refusing root, or starting nodes as the owner, breaks containers with a mounted directory. A recursive `chown` would also give away files that root owns on purpose.

**Test.** `ClusterFilesTest.restoreAndReplaceByRootKeepTheOwner`, which needs root.

**Cost.** Two more system calls for each new file; not measured.
