issue: "On MySQL, the revert of a character set conversion is refused if it restores a self-referencing text key, even where MySQL would accept it."
failure: 'actual False: .*cannot revert'
