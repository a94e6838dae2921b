issue: 'During `--keep-old-names`, 0.3.0''s consumers get mixed names, and its `complete` skips the check for readers.'
failure: '\(0, ''buyer''\), \(1, ''customer''\)'
