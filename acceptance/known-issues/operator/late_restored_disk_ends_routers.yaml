issue: 'If a restored disk first joins after its shard has elected a primary without it, the routers exit.'
failure: 'actual error 20(03|13)'
racy: true
