issue: 'A lowered `AUTO_INCREMENT`, `SET NAMES ascii` and some `sql_mode` values are accepted and ignored.'
failure: 'actual: +\[\(1000000,\)\]'
