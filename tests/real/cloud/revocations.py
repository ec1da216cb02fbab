"""Tenants edit their groups while hv1 is cut off. A second repair and its hand-back then bring hv1 into line.
And what was revoked in keystone and glance is merged.

`make test-harms` runs this. It takes about 10 minutes.
"""

# Clouds: 2026.2-ovs

import contextlib

import pytest

from rollcall.openstack.repair.replayed import merge
from tests.real.cloud.groups import Editor
from tests.real.lab.api import ApiError
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import LOST_DATABASES, together

# Each guest's host, the end of its address, and its groups.
GUESTS = {"guarded": ("hv1", 50, "guard"), "leaver": ("hv2", 10, "staff"), "stayer": ("hv2", 11, "staff")}
LEAVER, STAYER, APPLIANCE = (f"198.51.100.{last}" for last in (10, 11, 99))
WATCH = "--watch=40"  # Agents read firewalls every 30 s.


@pytest.fixture(scope="module")
def tenant(cloud, operator):
    tenant, dark = Editor(cloud), cloud.hypervisors["hv1"]
    tenant.image, tenant.flavor = tenant.create_image(), tenant.create_flavor("tiny", 64)
    tenant.blue = tenant.create_network("blue", "198.51.100.0/25")
    groups = tenant.groups = {name: tenant.group(name) for name in ("guard", "staff", "other")}
    revoked = tenant.admit(groups["guard"], 22)
    tenant.admit(groups["guard"], 443)
    tenant.admit(groups["guard"], 5432, remote_group_id=groups["staff"])
    together(*(lambda label=label: tenant.start(label, *GUESTS[label]) for label in GUESTS))
    cloud.database.dump(tenant.dump, *LOST_DATABASES)
    tenant.admit(groups["guard"], 8080)
    tenant.new_port(99, "other")
    wait_for("the changes", lambda: tenant.admitted("guarded", 8080) and APPLIANCE in tenant.dhcp(tenant.blue, "host"))
    dark.cut()
    cloud.lose_databases()
    operator.install(tenant.dump)
    operator.rebuild(tenant.dump, silent=[dark])
    operator.hold(silent=[dark])
    operator.verify(repair := operator.export("first", tenant.dump, "--isolated=hv1"), tenant.dump)
    isolation = "to", dark.address, "ipproto", "tcp", "sport", 5672, "blackhole"
    cloud.controller.run("ip", "rule", "add", *isolation)
    cloud.restore(tenant.dump)
    operator.apply(repair)
    cloud.start_control_plane()
    operator.hand_back("--watch=1", "--stay", repair=repair, without=["hv1"])
    tenant.api.call("DELETE", "network", f"/security-group-rules/{revoked}")
    tenant.set_port("leaver", security_groups=[groups["other"]])
    tenant.admit(groups["guard"], 25)
    cloud.stop_control_plane()
    dark.heal()
    operator.wait_for_hosts()
    operator.hold()
    operator.wait_until_complete()
    operator.verify(repair := operator.export("second", dump := operator.dump_again()), dump)
    operator.apply(repair)
    cloud.controller.run("ip", "rule", "del", *isolation)
    cloud.start_control_plane()
    assert operator.hand_back(WATCH, repair=repair)["left"] == {}
    return tenant


def test_what_was_revoked_is_gone_from_the_host_that_was_cut_off(tenant):
    assert (tenant.admitted("guarded", 22), tenant.admitted("guarded", 5432)) == (set(), {STAYER})


def test_it_keeps_a_rule_that_only_its_flows_had_and_gains_the_new_one(tenant):
    assert all(tenant.admitted("guarded", number) for number in (443, 8080, 25))
    assert "guard" in tenant.groups_of("guarded")


def test_dhcp_still_serves_a_newer_port_that_no_host_has(tenant):
    assert APPLIANCE in tenant.dhcp(tenant.blue, "host")


def test_no_table_or_trigger_is_left(cloud, tenant):
    for kind in ("table", "trigger"):
        source = f"FROM information_schema.{kind}s WHERE {kind}_name LIKE 'rollcall%'"
        assert not cloud.database.rows(f"{kind}_name", source)


def test_binary_logs_revoke_a_password_a_role_and_an_image_again(cloud, tenant, operator):
    api, databases = cloud.api, (*LOST_DATABASES, "keystone", "glance")
    (role,) = api.get("identity", "/roles?name=member")["roles"]
    user = api.post("identity", "/users", {"user": {"name": "ana", "password": "leaked"}})["id"]
    grants = f"/projects/{api.project}/users/{user}/roles"
    api.call("PUT", "identity", f"{grants}/{role['id']}")

    def logs_in(password):
        identity = {"methods": ["password"], "password": {"user": {"id": user, "password": password}}}
        with contextlib.suppress(ApiError):
            return bool(api.post("identity", "/auth/tokens", {"auth": {"identity": identity}}))
        return False

    def access():
        images = [each["id"] for each in api.get("image", "/images")["images"]]
        return logs_in("leaked"), logs_in("fresh"), bool(api.get("identity", grants)["roles"]), tenant.image in images

    dump = cloud.database.dump(operator.folder / "all.sql", *databases)
    identities = cloud.database.dump(operator.folder / "identities.sql", "keystone", "glance")
    api.call("PATCH", "identity", f"/users/{user}", {"user": {"password": "fresh"}})
    api.call("DELETE", "identity", f"{grants}/{role['id']}")
    api.call("DELETE", "image", f"/images/{tenant.image}")
    replayed = cloud.database.dump(operator.folder / "replayed.sql", *databases)
    cloud.database.execute(identities.read_text())
    assert access() == (True, False, True, True)
    cloud.database.execute("\n".join(merge([dump], [replayed]).script()))
    assert access() == (False, True, False, False)
