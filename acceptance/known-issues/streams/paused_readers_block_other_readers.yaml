issue: 'Readers and clients that stop reading hold a node''s working memory without a time limit.'
failure: 'actual: \d+ rows after 40 s'
racy: true
