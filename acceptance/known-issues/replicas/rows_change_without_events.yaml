issue: 'Readers silently miss writes through a `MERGE` table in another database, and generated columns that a copy recomputes under `old_alter_table`.'
failure: 'actual exit status 0 and \[\]|''3\.3''\)\], actual exit status 0 and \[\(1, ''3\.3333'''
