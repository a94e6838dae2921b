issue: 'On MySQL, routers ignore the client flag `IGNORE_SPACE`, which `mysql2` sets: `COUNT (*)` gets error 1064, and a label such as `CASE ... END` lacks the trailing space that MySQL then gives it.'
failure: 'END .\], actual \[1064, .CASE WHEN id THEN 1 END.\]'
