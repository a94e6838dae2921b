issue: "After a NOT NULL VARCHAR with a default is widened, the JDBC sink cuts trailing spaces beyond the former length."
failure: 'actual: 0 failed tasks'
