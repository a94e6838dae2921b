issue: "The JDBC sink cuts trailing spaces beyond a VARCHAR's former length if that was widened under 0.4.0. This, and shards that add a column with different scales, also go unnoticed beyond the [1,000 latest types](docs/kafka.md#column-types-in-a-sink)."
failure: 'actual: 0 failed tasks, and .*\(2, .ab.\)'
