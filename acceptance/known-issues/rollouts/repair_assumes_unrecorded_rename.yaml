issue: '`--file --repair` takes a rename as done if the shard has an unrelated, equal table of the new name, and can then give the original table a wrong name.'
failure: 'RENAME TABLE `event` TO `second_archive`'
