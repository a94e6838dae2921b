issue: 'pt-table-checksum stops a MySQL shard until the account has `TRIGGER` on the checksums'' database; it then continues without a gap.'
failure: 'actual stopped .*GRANT TRIGGER'
