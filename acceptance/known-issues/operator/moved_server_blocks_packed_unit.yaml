issue: 'Moving a server to a packed machine regroups its processes, so its systemd units no longer start all servers.'
failure: 'actual:   servers that are down: \[''shard'
