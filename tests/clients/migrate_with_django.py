"""Runs the migrations of Django's own applications. The argument is the database's URL.

It ends with 3 if it has lost a race to another run, and with 4 if it finds a content type twice."""
import sys
from urllib.parse import urlparse

import django
from django.conf import settings
from django.core.exceptions import MultipleObjectsReturned
from django.core.management import call_command
from django.db import DatabaseError

url = urlparse(sys.argv[1])
database = {"NAME": url.path[1:], "USER": url.username, "PASSWORD": url.password, "HOST": url.hostname, "PORT": url.port}
settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", **database}},
    INSTALLED_APPS=[f"django.contrib.{name}" for name in ("auth", "contenttypes", "sessions", "sites", "flatpages")],
    USE_TZ=True,
)
django.setup()
try:
    call_command("migrate", verbosity=0)
except MultipleObjectsReturned as error:
    print(error)
    sys.exit(4 if "more than one ContentType" in str(error) else 1)
except DatabaseError as error:
    cause = error
    while not hasattr(cause, "pgcode"):
        cause = cause.__cause__ or cause.__context__
    print(cause.pgcode, error)
    sys.exit(3 if cause.pgcode[:2] in ("23", "40", "42") else 1)
