issue: 'After a lack of file descriptors, `CONVERT_TZ` closes connections until the router restarts.'
failure: 'actual: \[\(2013'
racy: true
