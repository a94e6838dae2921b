issue: 'After columns move, a reused DBD::MariaDB handle for `SELECT *` can return values under the wrong names, as it does on MySQL.'
failure: 'actual: +key=1 id=1 price=9 '
