issue: '`setQueryTimeout` cancels nothing, and Connector/J then throws 9005 for a committed write.'
failure: 'error 9005 with total 1'
racy: true
