issue: 'The manual''s conversion rules differ from the servers'' for `ZEROFILL`, trailing spaces and `ENUM` labels.'
failure: 'actual \(mirror\) ''42'''
