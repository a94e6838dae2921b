issue: 'The `SearchIndex` example keeps deleted rows after a key''s scale is widened.'
failure: '''red'': \[''1/42\.5'''
