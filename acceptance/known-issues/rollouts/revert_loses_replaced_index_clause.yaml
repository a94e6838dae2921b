issue: 'On MySQL, a revert omits a clause such as `USING BTREE` of an index that the rollout replaced through a temporary name.'
failure: 'expected True, actual False'
