"""Runs the task of nova's image cache once, as hv1. Its arguments are the folder of instances, and the database's VMs
as HOST,IMAGE. It needs Debian's own Python."""

import os
import sys
import uuid
from types import SimpleNamespace
from unittest import mock

import nova.conf
from nova import objects


def main(folder, *known):
    objects.register_all()
    from nova.compute.manager import ComputeManager
    from nova.virt.libvirt.imagecache import ImageCacheManager

    nova.conf.CONF([], default_config_files=[])
    nova.conf.CONF.set_override("instances_path", folder)
    nova.conf.CONF.set_override("host", "hv1")
    plain = {"id": 1, "kernel_id": None, "ramdisk_id": None, "task_state": None, "vm_state": "active"}
    pairs = (each.split(",") for each in known)
    vms = [objects.Instance(uuid=str(uuid.uuid4()), host=host, image_ref=image, **plain) for host, image in pairs]

    def query(_, filters, **__):
        return [vm for vm in vms if vm.host in filters["host"]]

    driver = SimpleNamespace(capabilities={"has_imagecache": True}, manage_image_cache=ImageCacheManager().update)
    with (
        mock.patch.object(objects.InstanceList, "get_by_filters", query),
        mock.patch.object(objects.BlockDeviceMappingList, "bdms_by_instance_uuid", return_value={}),
        mock.patch("nova.privsep.path.utime", os.utime),
    ):
        ComputeManager._run_image_cache_manager_pass(SimpleNamespace(driver=driver), None)


if __name__ == "__main__":
    main(*sys.argv[1:])
