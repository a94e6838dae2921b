issue: 'A MyISAM table is recorded as InnoDB if `default_storage_engine` was set only in the session, or was reset while Schemalog lagged.'
failure: 'expected MyISAM, actual InnoDB'
