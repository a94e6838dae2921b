issue: 'After a reorder, Connector/J''s `cacheResultSetMetadata` returns values under the wrong names.'
failure: 'actual: +sender=bob receiver=ann'
