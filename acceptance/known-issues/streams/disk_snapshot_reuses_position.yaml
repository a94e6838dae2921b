issue: '`--from POSITION` skips rows about once in 1,000 times that all disks are rolled back to snapshots, or to copies that 0.4.0 wrote.'
failure: 'expected exit status 4, actual 0'
racy: true
