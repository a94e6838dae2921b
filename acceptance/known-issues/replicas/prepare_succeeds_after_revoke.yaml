issue: 'For a minute after a `REVOKE` on MySQL, a statement that a router has prepared before can get its access error only when it is executed.'
failure: 'expected error 1142 from PREPARE, actual None'
