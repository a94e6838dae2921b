"""Usage: django_shop.py PORT PASSWORD DIRECTORY TRANSACTION_MODE

Migrates Django's contrib applications and a sharded one, uses them, and migrates the sharded one
forward and back. Prints the number of statements. Any failed statement ends the script.
"""

import pathlib
import sys

import django
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, transaction

MIGRATIONS = {
    "0001_initial": """
dependencies = []
operations = [
    migrations.CreateModel("Country", [("id", models.AutoField(primary_key=True)),
        ("code", models.CharField(max_length=2, unique=True))]),
    migrations.CreateModel("Seller", [("id", models.BigIntegerField(primary_key=True)),
        ("name", models.CharField(max_length=40)),
        ("country", models.ForeignKey("market.Country", models.CASCADE))]),
    migrations.CreateModel("Item", [("id", models.BigIntegerField(primary_key=True)),
        ("seller", models.ForeignKey("market.Seller", models.CASCADE)),
        ("title", models.CharField(max_length=40, null=True, db_index=True)),
        ("details", models.JSONField(default=dict))]),
]
""",
    "0002_stock": """
dependencies = [("market", "0001_initial")]
operations = [
    migrations.AddField("Item", "stock", models.IntegerField(default=5)),
    migrations.AlterField("Item", "title", models.CharField(max_length=80, default="none")),
    migrations.RenameField("Item", "title", "name"),
    migrations.AlterUniqueTogether("Item", {("seller", "name")}),
    migrations.AddConstraint("Item", models.CheckConstraint(
        check=models.Q(stock__gte=0), name="stock_is_not_negative")),
]
""",
}
MODELS = """
from django.db import models

class Country(models.Model):
    code = models.CharField(max_length=2, unique=True)

class Seller(models.Model):
    id = models.BigIntegerField(primary_key=True)
    name = models.CharField(max_length=40)
    country = models.ForeignKey(Country, models.CASCADE)

class Item(models.Model):
    id = models.BigIntegerField(primary_key=True)
    seller = models.ForeignKey(Seller, models.CASCADE)
    name = models.CharField(max_length=80, default="none")
    details = models.JSONField(default=dict)
    stock = models.IntegerField(default=5)
"""


def create_project(directory):
    migrations = directory / "market" / "migrations"
    migrations.mkdir(parents=True)
    (migrations / "__init__.py").touch()
    (migrations.parent / "__init__.py").touch()
    (migrations.parent / "models.py").write_text(MODELS)
    for name, body in MIGRATIONS.items():
        (migrations / f"{name}.py").write_text(
            "from django.db import migrations, models\nclass Migration(migrations.Migration):"
            + body.replace("\n", "\n    ")
        )
    (directory / "urls.py").write_text(
        "from django.contrib import admin\nfrom django.urls import path\n"
        "urlpatterns = [path('admin/', admin.site.urls)]\n"
    )
    sys.path.insert(0, str(directory))
    applications = "admin auth contenttypes sessions messages sites flatpages redirects".split()
    settings.configure(
        SECRET_KEY="test",
        SITE_ID=1,
        USE_TZ=True,
        ALLOWED_HOSTS=["*"],
        ROOT_URLCONF="urls",
        STATIC_URL="/static/",
        DEFAULT_AUTO_FIELD="django.db.models.AutoField",
        INSTALLED_APPS=[f"django.contrib.{name}" for name in applications] + ["market"],
        MIDDLEWARE=[
            "django.contrib.sessions.middleware.SessionMiddleware",
            "django.contrib.auth.middleware.AuthenticationMiddleware",
            "django.contrib.messages.middleware.MessageMiddleware",
        ],
        TEMPLATES=[{
            "BACKEND": "django.template.backends.django.DjangoTemplates",
            "APP_DIRS": True,
            "OPTIONS": {"context_processors": [
                "django.template.context_processors.request",
                "django.contrib.auth.context_processors.auth",
                "django.contrib.messages.context_processors.messages",
            ]},
        }],
        DATABASES={"default": {
            "ENGINE": "django.db.backends.mysql", "NAME": "orders", "USER": "owner",
            "HOST": "127.0.0.1", "PORT": sys.argv[1], "PASSWORD": sys.argv[2],
        }},
    )
    django.setup()


def use_admin_site():
    from django.contrib.admin.models import LogEntry
    from django.contrib.auth.models import Permission, User
    from django.test import Client

    User.objects.create_superuser("admin", password="secret")
    client = Client()
    assert client.login(username="admin", password="secret")
    permissions = [permission.pk for permission in Permission.objects.all()[:3]]
    response = client.post("/admin/auth/group/add/", {"name": "staff", "permissions": permissions})
    assert response.status_code == 302
    for page in "", "auth/user/?q=adm", "auth/group/1/change/", "flatpages/flatpage/":
        assert client.get("/admin/" + page).status_code == 200, page
    assert client.post("/admin/auth/group/1/delete/", {"post": "yes"}).status_code == 302
    assert LogEntry.objects.count() == 2
    client.logout()


def use_sharded_models():
    from django.db.models import Count, F, Sum
    from market.models import Country, Item, Seller

    assert list(Item.objects.order_by("id").values_list("name", "stock")) == [("none", 5)] * 2
    country, _ = Country.objects.get_or_create(code="FR")
    sellers = Seller.objects.bulk_create(Seller(id, f"seller {id}", country.id) for id in (3, 4))
    for seller in sellers:
        with transaction.atomic():
            item = seller.item_set.create(id=10 * seller.id, name="pear", details={"size": 2})
            try:
                with transaction.atomic():
                    seller.item_set.create(id=10 * seller.id + 1, name="pear")
                raise AssertionError("the duplicate was stored")
            except IntegrityError:
                pass
            assert seller.item_set.select_for_update().get(details__size=2) == item
            seller.item_set.update(stock=F("stock") + seller.id)
        seller.name = "renamed"
        seller.save()
        item.refresh_from_db()
        item.name = "apple"
        item.save()
    item = Item.objects.select_related("seller__country").get(seller_id=3)
    assert (item.name, item.seller.name, item.seller.country.code) == ("apple", "renamed", "FR")
    assert Item.objects.aggregate(total=Sum("stock"))["total"] == 27
    counts = Seller.objects.annotate(count=Count("item")).order_by("-id").values_list("id", "count")
    assert list(counts[:3]) == [(4, 1), (3, 1), (2, 1)]
    assert country.delete()[0] == 5
    assert Item.objects.count() == 2


def use_models_by_id():
    from market.models import Item, Seller

    for shard in 0, 1:
        named = connection.Database.connect(**connection.get_connection_params() | {"database": f"orders:{shard}"})
        named.query("INSERT INTO market_country VALUES (1, 'DE')")
        named.commit()
        named.close()
    for id in 1, 2:
        with transaction.atomic():
            item = Item(id=10 * id, seller=Seller.objects.create(id=id, country_id=1))
            item.save()
            item.name = "pear"
            item.save()
    item = Item.objects.get(id=10)
    item.stock = 7
    item.save(update_fields=["stock"])
    assert list(Item.objects.order_by("id").values_list("name", "stock")) == [("pear", 7), ("pear", 5)]
    assert item.delete()[0] == 1
    assert Seller.objects.get(id=2).delete()[0] == 2


def count_statement(execute, *arguments):
    global statement_count
    statement_count += 1
    return execute(*arguments)


statement_count = 0
is_multi_mode = sys.argv[4] == "multi"
create_project(pathlib.Path(sys.argv[3]))
with connection.execute_wrapper(count_statement):
    call_command("migrate", "market", "0001", verbosity=0)
    if is_multi_mode:
        with connection.cursor() as cursor:
            cursor.execute("INSERT INTO market_country (code) VALUES ('DE')")
            cursor.execute("INSERT INTO market_seller (id, name, country_id) VALUES (1, 'a', 1), (2, 'b', 1)")
            cursor.execute("INSERT INTO market_item (id, seller_id, details) VALUES (1, 1, '{}'), (2, 2, '{}')")
    call_command("migrate", verbosity=0)
    use_admin_site()
    if is_multi_mode:
        use_sharded_models()
    else:
        use_models_by_id()
    call_command("migrate", "market", "zero", verbosity=0)
print(statement_count)
