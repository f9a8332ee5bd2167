"""Runs django-oscar as its documentation sets it up, for cases_policies_application.py: `shop.py URL stock|buy N|report`."""
import json
import sys
from decimal import Decimal
from urllib.parse import urlparse

import django
import oscar
import oscar.defaults
from django.apps import apps
from django.conf import settings
from django.core.management import call_command
from django.test import Client
from django.test.utils import setup_test_environment
from django.urls import include, path

url = urlparse(sys.argv[1])
settings.configure(
    **{name: value for name, value in vars(oscar.defaults).items() if name.isupper()},
    SECRET_KEY="scratch", SITE_ID=1, ALLOWED_HOSTS=["testserver"], ROOT_URLCONF=__name__, STATIC_URL="/static/", MEDIA_URL="/media/", MEDIA_ROOT=".",
    INSTALLED_APPS=[*oscar.INSTALLED_APPS, "sorl.thumbnail"], THUMBNAIL_DUMMY=True,
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "HOST": url.hostname, "PORT": url.port, "USER": url.username,
                           "PASSWORD": url.password, "NAME": url.path[1:], "ATOMIC_REQUESTS": True}},
    HAYSTACK_CONNECTIONS={"default": {"ENGINE": "haystack.backends.simple_backend.SimpleEngine"}},
    MIDDLEWARE=["django.contrib.sessions.middleware.SessionMiddleware", "django.contrib.auth.middleware.AuthenticationMiddleware",
                "django.contrib.messages.middleware.MessageMiddleware", "oscar.apps.basket.middleware.BasketMiddleware"],
    TEMPLATES=[{"BACKEND": "django.template.backends.django.DjangoTemplates", "APP_DIRS": True, "OPTIONS": {"context_processors": [
        "django.contrib.auth.context_processors.auth", "django.template.context_processors.request",
        "django.contrib.messages.context_processors.messages", "oscar.apps.search.context_processors.search_form",
        "oscar.apps.checkout.context_processors.checkout", "oscar.core.context_processors.metadata"]}}],
)
django.setup()
setup_test_environment()  # A response then has the values that its page shows.
urlpatterns = [path("i18n/", include("django.conf.urls.i18n")), path("", include(apps.get_app_config("oscar").urls[0]))]


def rows(model):
    return apps.get_model(model).objects


def browser(name):
    client = Client()
    client.force_login(rows("auth.User").get(username=name))
    return client


def stock():
    call_command("migrate", verbosity=0)
    rows("auth.User").create_superuser("office", "office@example.com")
    rows("auth.User").create_user("crew", "crew@example.com")
    kind = rows("catalogue.ProductClass").create(name="Part", requires_shipping=False)
    partner = rows("partner.Partner").create(name="Stores")
    for title in "Clip", "Bolt":
        product = rows("catalogue.Product").create(title=title, product_class=kind)
        product.stockrecords.create(partner=partner, partner_sku=title, price=Decimal("2.50"), num_in_stock=100)
    buy(1, titles=["Clip"])


def buy(quantity, titles=("Clip", "Bolt")):
    """Nobody has looked at the bolt before, so each crew makes its record of views."""
    client = browser("crew")
    products = [rows("catalogue.Product").get(title=title) for title in titles]
    for product in products:
        assert client.get(product.get_absolute_url()).status_code == 200
    client.post(f"/basket/add/{products[0].pk}/", {"quantity": quantity})
    client.get("/checkout/", follow=True)
    thanks = client.post("/checkout/preview/", {"action": "place_order"}, follow=True)
    assert thanks.redirect_chain[-1][0] == "/checkout/thank-you/", thanks.redirect_chain


def report():
    """Each figure, under the table that it comes from."""
    call_command("migrate", check=True, verbosity=0)
    client = browser("office")
    dashboard, orders = client.get("/dashboard/").context, client.get("/dashboard/orders/").context["orders"]
    clip, bolt = (rows("analytics.ProductRecord").get(product__title=title) for title in ("Clip", "Bolt"))
    crew = rows("analytics.UserRecord").get(user__username="crew")
    print(json.dumps({
        "order_order: the dashboard": [dashboard[name] for name in ("total_orders", "total_lines", "total_revenue")],
        "order_order: their pages": sorted((it.total_incl_tax, client.get(f"/dashboard/orders/{it.number}/").status_code) for it in orders),
        "analytics_productrecord: the clip": [clip.num_views, clip.num_basket_additions, clip.num_purchases],
        "analytics_productrecord: the bolt": bolt.num_views,
        "analytics_userrecord: the crew": [crew.num_product_views, crew.num_orders, crew.num_order_items, crew.total_spent],
        "partner_stockrecord: the clip": clip.product.stockrecords.get().net_stock_level,
    }, default=str))


{"stock": stock, "buy": buy, "report": report}[sys.argv[2]](*sys.argv[3:])
