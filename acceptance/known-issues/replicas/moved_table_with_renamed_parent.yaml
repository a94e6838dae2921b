issue: 'A table renamed from another database stops the shard if its foreign key''s parent is renamed before Schemalog reads it.'
failure: 'parents differ: .*actual \[\[''`buyer`''\], \[\]\]'
