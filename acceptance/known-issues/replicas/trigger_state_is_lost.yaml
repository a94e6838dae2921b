issue: 'On MySQL, a system variable that a trigger sets is lost without an error, and later triggers do not see a user variable that only a trigger has set.'
failure: 'actual ''\+00:00'''
