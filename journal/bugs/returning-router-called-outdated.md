# A command asked for an upgrade in an upgraded cluster

**Found by** an independent tester (a model), once, while routers were restarted.

**Cause.** If no current router answered, a second search for any router chose the message. One that had returned between the two counted as outdated.

**Fix.** Its revision is read, and the command uses it if that suffices.

**Test.** `OutdatedCheckTest.routerThatReturnsDuringTheSearchIsNotCalledOutdated`. **Cost.** None: the connection is already open.
