issue: 'Paused readers hold a server''s working memory without a time limit.'
failure: 'actual: \d+ rows after [4-9]\d s'
racy: true
