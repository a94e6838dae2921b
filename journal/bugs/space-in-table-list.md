# stream --tables omitted a table after a space

Found by an independent tester (a model): `--tables 'a, b'` silently read only `a`, since the space was part of the glob.

Spaces around commas are now dropped, at no cost. The test is `CommandInputTest.streamSelectsATableAfterASpace`.
