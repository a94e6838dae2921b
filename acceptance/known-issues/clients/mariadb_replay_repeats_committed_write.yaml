issue: "MariaDB Connector/J's `transactionReplay` repeats an autocommit write if the connection breaks after a later error or `BEGIN`, as it does on MySQL."
failure: 'actual: +2'
