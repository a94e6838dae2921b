issue: 'A revert on MySQL does not name the rows of a dropped partition.'
failure: 'has left no change on any shard'
