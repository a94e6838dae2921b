issue: 'A large transaction that alternates between two tables can depose or end the primary.'
failure: 'actual: +COMMIT returns'
racy: true
