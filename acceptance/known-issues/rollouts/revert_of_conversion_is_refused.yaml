issue: "On MySQL, the revert of a character set conversion is refused needlessly if it restores a self-referencing text key, or `sjis` for a table with a check."
failure: 'actual False: .*cannot revert'
