"""Nautobot's settings for a scratch database, which the PG variables name. Its Redis must be a scratch one too."""

import os

from nautobot.core.settings import *  # noqa: F403

SECRET_KEY = "only for a scratch database"
ALLOWED_HOSTS = ["localhost"]
INSTALLATION_METRICS_ENABLED = False
DATABASES = {"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}}
CACHES = {"default": {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": f"unix://{os.environ['SCRATCH_REDIS']}"}}
CELERY_BROKER_URL = "memory://"
