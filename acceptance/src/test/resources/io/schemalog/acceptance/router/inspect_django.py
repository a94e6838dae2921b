"""Usage: python3 inspect_django.py OPTION_FILE

Prints the model that Django's inspectdb derives from the table invoice, and its indexes.
"""

import sys

import django
from django.conf import settings
from django.core.management import call_command
from django.db import connection

database = {"ENGINE": "django.db.backends.mysql", "NAME": "orders"}
settings.configure(DATABASES={"default": {**database, "OPTIONS": {"read_default_file": sys.argv[1]}}})
django.setup()
call_command("inspectdb", "invoice")
with connection.cursor() as cursor:
    for name, constraint in connection.introspection.get_constraints(cursor, "invoice").items():
        print("index", name, *constraint["columns"])
