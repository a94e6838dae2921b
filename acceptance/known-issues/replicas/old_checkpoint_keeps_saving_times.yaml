issue: 'For MySQL DDL in a checkpoint of 0.4.0, `schema show --at TIME` uses the saving time, and can give a superseded definition.'
failure: 'actual: exit status 0, column note: False'
racy: true
