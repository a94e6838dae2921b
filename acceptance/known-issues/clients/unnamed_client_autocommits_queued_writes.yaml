issue: 'If a client sends no `_client_name` and queues statements after `BEGIN`, those that follow a retryable error are autocommitted.'
failure: 'actual: +\[\(2,\)\]'
