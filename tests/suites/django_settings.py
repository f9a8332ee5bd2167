"""Settings for Django's own tests. They use the databases that run.py gives them, and list what passed in $REPORT."""

import os
import unittest

from django.test.runner import DiscoverRunner


def database(port, name):
    return {"ENGINE": "django.db.backends.postgresql", "PORT": port, "NAME": name, "TEST": {"NAME": name}}


class Result(unittest.TextTestResult):
    def addSuccess(self, test):
        super().addSuccess(test)
        with open(os.environ["REPORT"], "a") as report:
            print(test.id(), file=report)


class Runner(DiscoverRunner):
    def get_resultclass(self):
        return Result


DATABASES = {
    "default": database(os.environ["PGPORT"], os.environ["PGDATABASE"]),
    "other": database(os.environ["OTHER_PORT"], os.environ["OTHER_DATABASE"]),
}
TEST_RUNNER = "django_settings.Runner"
SECRET_KEY = "tests"
PASSWORD_HASHERS = ["django.contrib.auth.hashers.MD5PasswordHasher"]
DEFAULT_AUTO_FIELD = "django.db.models.AutoField"
USE_TZ = False
