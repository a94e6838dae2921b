# Servers exited on a partly copied cluster file

Found by an independent tester (a model). The file ended before its `mysql` section.

**Cause.** Such a file is valid for stand-in servers, so the reload accepted it.

**Fix.** A reload keeps the previous file if that section disappears.

**Test.** `MysqlConfigurationTest.clusterFileWithoutItsMysqlSectionIsIgnored`. **Cost.** None.
