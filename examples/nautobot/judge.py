#!/usr/bin/env python3
"""Has Nautobot validate a repaired database, and prints each address that its REST API gives out of it.

Run it with Nautobot's own Python, and NAUTOBOT_CONFIG naming scratch_config.py."""

import json

import nautobot

MOST_OF_A_PREFIX = 64
WRITTEN = (
    "tenancy.Tenant virtualization.Cluster virtualization.VirtualMachine virtualization.VMInterface "
    "ipam.Prefix ipam.IPAddress ipam.IPAddressToInterface ipam.IPAddressRange"
)


def main():
    nautobot.setup()
    from django.apps import apps
    from django.db import transaction
    from rest_framework.test import APIClient

    for model in WRITTEN.split():
        for row in apps.get_model(model).objects.iterator():
            row.full_clean()
    with transaction.atomic():
        client = APIClient(SERVER_NAME="localhost")
        client.force_authenticate(apps.get_model("users.User").objects.create(username="a judge", is_superuser=True))
        for prefix in apps.get_model("ipam.Prefix").objects.filter(vlan__isnull=False):
            for _ in range(MOST_OF_A_PREFIX):
                answer = client.post(f"/api/ipam/prefixes/{prefix.pk}/available-ips/", {"status": "Active"}, "json")
                if answer.status_code != 201:
                    break
                print(json.dumps({"subnet": str(prefix.pk), "ip": answer.json()["host"]}))
        transaction.set_rollback(True)


if __name__ == "__main__":
    main()
