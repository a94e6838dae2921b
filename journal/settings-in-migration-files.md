# SET in migration files

## Problem

`SET` was skipped as dump boilerplate. After `SET time_zone='+02:00'`, a `TIMESTAMP` default was two hours off. After `NO_BACKSLASH_ESCAPES`, `'C:\new'` held a line break.

## Options

| Option | Outcome |
|---|---|
| Refuse every `SET` that is not on a list | Every dump would fail. Dumps change `sql_mode`, `time_zone` and the character set, restore them from user variables, and switch modes around each trigger. |
| Carry the settings with each statement to the shards | Rejected. Stored rollouts, reverts and row conversion would all need a time zone, for files that are rare. |
| Follow the settings in the splitter | Chosen. Quoting modes are honoured by respelling the statement in the default mode, so a stored rollout needs no session. Any other setting refuses only the statements that it could change. |

The check reads the statement's tokens and no table, since shards differ and a file is checked before any is asked. It therefore refuses some harmless statements, such as every `MODIFY` under another time zone. An unknown variable refuses all later DDL: a list of harmful variables would be wrong whenever it was incomplete.

Turning strict mode off, as every dump does, is accepted. It makes MySQL adjust a statement that Schemalog refuses, which is a refusal and not a wrong result.

## A literal in parentheses

`DEFAULT ('q')` is a flag on the literal, with its own tag in the encoding. `TEXT`, `BLOB` and `JSON` always need the parentheses, so they do not set it, and their fingerprints are those of earlier releases.
