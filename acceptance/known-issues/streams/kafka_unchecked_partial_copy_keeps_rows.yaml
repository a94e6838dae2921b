issue: 'Kafka sinks also keep the rows that a cut-over has not copied if the copy was filled under another name, or the cut-over falls between two attempts of a snapshot.'
failure: "actual: 0 failed tasks, and row 1 in \\['coupon', 'invoice'\\]"
