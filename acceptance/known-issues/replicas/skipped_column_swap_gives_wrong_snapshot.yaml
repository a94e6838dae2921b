issue: "Snapshots from a MySQL replica have wrong values if it has skipped a column's rename and has the primary's definition anyway, as after a swap, a shadow column's cut-over or with an extra column."
failure: 'actual: exit status 0, \[\(1, 80, 100\)\]'
racy: true
