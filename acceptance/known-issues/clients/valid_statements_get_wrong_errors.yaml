issue: 'Some valid statements get 1064, 1525, 1690 or 9006, as does Connector/J''s `updateRow`.'
failure: 'unknown statement\) near ''\(SELECT'
