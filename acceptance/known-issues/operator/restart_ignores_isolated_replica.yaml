issue: '`cluster restart` stops a server while another of its shard is cut off.'
failure: 'shard0-a was stopped: True'
