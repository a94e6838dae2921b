issue: 'A leader that cannot reach MySQL keeps its role, while routers report `connected=1`.'
failure: 'actual: columns \[''id''\], connected=1'
racy: true
