issue: 'After a reorder, PDO''s emulated statements and Connector/J''s `cacheResultSetMetadata` return values under the wrong names.'
failure: 'actual: +sender=bob receiver=ann'
