issue: "`'9:00' BETWEEN opens AND closes` compares times where MySQL compares text, as does an `IN` with `TIME` columns in its list."
failure: 'actual: +\[1, 1\]'
