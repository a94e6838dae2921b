issue: 'After a widening, a reused server-side statement of DBD::MariaDB truncates values to the former type, as it does on MySQL.'
failure: 'actual: +705032704'
