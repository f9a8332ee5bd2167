"""Django's migrations forwards and backwards, its ORM, and inspectdb."""

import os

import django
from django.conf import settings
from django.core.management import call_command

settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}},
    INSTALLED_APPS=[f"django.contrib.{name}" for name in ("auth", "contenttypes", "sessions", "sites", "flatpages")],
    USE_TZ=True,
)
django.setup()

from django.contrib.auth.models import Group, Permission, User
from django.db import IntegrityError, transaction
from django.db.models import Count

call_command("migrate")
crew = Group.objects.create(name="crew")
crew.permissions.set(Permission.objects.filter(codename__startswith="view"))
crew.user_set.add(*User.objects.bulk_create(User(username=name) for name in ("Ann", "Bo")))
with transaction.atomic():
    try:
        with transaction.atomic():
            User.objects.create(username="Ann")
    except IntegrityError as error:
        print(error)
    print(User.objects.select_for_update().filter(username__icontains="o").update(is_staff=True))
print(*User.objects.annotate(n=Count("groups__permissions")).order_by("id").values_list("id", "is_staff", "n").iterator())

call_command("inspectdb", include_views=True)
call_command("flush", interactive=False)
call_command("migrate", "auth", "zero")
