issue: 'While a 0.4.0 router still runs, its cleanup after 200 further schema changes can release the pruned changes that a paused revert needs; `resume` then fails.'
failure: '(?s)actual: .*no longer retained'
racy: true
