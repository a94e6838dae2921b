issue: '`stream` needs `stream.secret`, even with `admin.secret`.'
failure: 'cannot read the STREAM credential'
