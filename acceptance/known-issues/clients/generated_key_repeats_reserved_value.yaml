issue: 'Generated keys can repeat explicit ones while `ALTER TABLE ... AUTO_INCREMENT` has reached only some shards.'
failure: 'FAIL duplicate ids after the canary'
