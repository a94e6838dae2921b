issue: 'A replica that `mysql.yaml` lists under the wrong shard is accepted.'
failure: 'cluster up exits with 0, problems \[\]'
