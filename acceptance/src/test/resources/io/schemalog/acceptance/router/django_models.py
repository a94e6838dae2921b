"""Usage: python3 django_models.py OPTION_FILE

Connects with Django's default settings, and writes and reads a model in a transaction.
"""

import sys

import django
from django.conf import settings
from django.db import models, transaction

database = {"ENGINE": "django.db.backends.mysql", "NAME": "orders"}
settings.configure(DATABASES={"default": {**database, "OPTIONS": {"read_default_file": sys.argv[1]}}})
django.setup()


class Note(models.Model):
    body = models.TextField()

    class Meta:
        app_label = "example"
        db_table = "note"


with transaction.atomic():
    note = Note.objects.create(body="draft")
    Note.objects.filter(id=note.id).update(body="django")
print(Note.objects.get(id=note.id).body)
