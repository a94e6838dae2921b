issue: 'Readers and clients that stop reading hold a node''s working memory without a time limit.'
failure: 'No memory for a result'
racy: true
