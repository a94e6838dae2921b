issue: 'A large transaction that alternates between two tables can depose or end the primary.'
failure: 'payload must have 1 to 50331648 bytes'
racy: true
