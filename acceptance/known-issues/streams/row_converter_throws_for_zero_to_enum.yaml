issue: 'The row converter throws for a 0 that MySQL converted to `ENUM`.'
failure: 'Data truncated for column ''v'''
