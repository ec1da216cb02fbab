"""Two devices are one only if they lead to the same place."""

import pytest

from rollcall.agent.machines.hypervisor import hot_plugged
from rollcall.model.machine import ActionFailed

SOURCES = [
    "<source pool='pool{}' volume='data'/>",
    "<source protocol='nbd' name='data'><host name='nas{}' port='10809'/></source>",
    "<source protocol='nbd' name='data'><host name='nas' port='1080{}'/></source>",
    "<source protocol='protocol{}' name='data'><host name='nas'/></source>",
    "<source protocol='rbd' name='rbd/data'><config file='/etc/ceph/{}.conf'/></source>",
    "<source protocol='rbd' name='rbd/data'><snapshot name='day{}'/></source>",
    "<source type='pci' namespace='{}'><address bus='1' slot='0'/></source>",
    "<source file='/data'><slices><slice type='storage' offset='{}' size='1'/></slices></source>",
]
CARDS = [
    ("direct", "<source dev='eth{}' mode='bridge'/>"),
    ("vhostuser", "<source type='unix' path='/run/vhu{}' mode='server'/>"),
    ("hostdev", "<source><address type='pci' bus='1' function='{}'/></source>"),
    ("ethernet", "<target dev='tap{}' managed='no'/>"),
    ("bridge", "<source bridge='br0'/><vlan trunk='yes'><tag id='7'/><tag id='{}'/></vlan>"),
    ("bridge", "<source bridge='br0'/><filterref filter='filter{}'/>"),
]


def disk(source, number, target):
    return f"<disk>{source.format(number)}<target dev='{target}'/></disk>"


def after_saving(running, saved):
    running, saved = (f"<domain><uuid>{'0' * 32}</uuid><devices>{each}</devices></domain>" for each in (running, saved))
    return hot_plugged.added_to(saved, running, running)


@pytest.mark.parametrize("source", SOURCES)
def test_a_namesake_is_saved_and_the_same_image_is_not(source):
    saved = disk(source, 1, "vda")
    assert after_saving(saved + disk(source, 2, "vdb"), saved).count("<disk>") == 2
    assert after_saving(disk(source, 1, "vdb").replace("<source", "<source index='3'"), saved).count("<disk>") == 1
    with pytest.raises(ActionFailed, match="another image"):
        after_saving(disk(source, 2, "vda"), saved)


@pytest.mark.parametrize(
    "part",
    ["<readonly/>", "<link state='down'/>", "<port isolated='yes'/>"],
)
@pytest.mark.parametrize("tag", ["disk", "interface", "filesystem", "hostdev"])
def test_a_restriction_is_not_lifted(tag, part):
    device = f"<{tag}><mac address='02:00:00:00:00:01'/><source name='a'/><target dev='a' dir='a'/>{{}}</{tag}>"
    assert part in after_saving(device.format(part), device.format(part))
    with pytest.raises(ActionFailed, match="fewer restrictions"):
        after_saving(device.format(part), device.format(""))


def test_a_value_is_not_put_back_on_a_filters_list():
    card = "<interface><mac address='02:00:00:00:00:01'/><filterref filter='site'>{}</filterref></interface>"
    ssh, mail = (f"<parameter name='PORTS' value='{port}'/>" for port in (22, 25))
    assert mail + ssh in after_saving(card.format(ssh + mail), card.format(mail + ssh))
    with pytest.raises(ActionFailed, match="fewer restrictions"):
        after_saving(card.format(ssh), card.format(ssh + mail))


def test_one_path_as_a_file_and_as_a_device_is_not_doubled():
    with pytest.raises(ActionFailed, match="otherwise"):
        after_saving(disk("<source file='/dev/vg/{}'/>", 1, "vda"), disk("<source dev='/dev/vg/{}'/>", 1, "vdb"))


def test_what_may_be_one_image_on_a_new_server_is_not_doubled():
    with pytest.raises(ActionFailed, match="otherwise"):
        after_saving(disk(SOURCES[1], 1, "vda"), disk(SOURCES[1], 2, "vdb"))


@pytest.mark.parametrize(
    "device",
    [
        *(f"<interface type='{kind}'><mac address='02:00:00:00:00:01'/>{parts}</interface>" for kind, parts in CARDS),
        "<filesystem><source dir='/srv/{}'/><target dir='data'/></filesystem>",
    ],
)
def test_a_device_that_would_start_elsewhere_bars_the_stop(device):
    assert device.format(1) in after_saving(device.format(1), device.format(1))
    with pytest.raises(ActionFailed, match="correct that"):
        after_saving(device.format(1), device.format(2))
