# Restore and replace discarded a server's symbolic link

Found by an independent tester (a model).

**Symptom.** A server whose `data/NODE` was a link to its own disk continued on the disk of `data`.

**Cause.** Both commands renamed the link and created a directory in its place.

**Fix.** The target may be a mount point, so its files move into a subdirectory. That is not atomic, so a restore keeps the file `restore-unfinished` there meanwhile, with which the server does not start. A link without a target, which a tester (a model) saw deleted, is refused.

**Test.** `ClusterFilesTest.restoreAndReplaceKeepALinkedServerOnItsDisk`.

**Cost.** The linked disk needs room for both copies, as `data` does.
