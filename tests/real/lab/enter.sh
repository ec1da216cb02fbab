#!/bin/bash
# Runs a command in a new lab: private process, mount and network namespaces, with one bridge and no default route.
# Inside, $ROLLCALL_LAB is a scratch folder in memory. When the command ends, everything in the lab ends with it.
# To keep the services' logs, set ROLLCALL_LAB_LOGS to a folder.
set -euo pipefail

if [ $$ != 1 ]; then
    ROLLCALL_LAB=$(mktemp -d /tmp/lab.XXXXXX)  # Short, since socket paths under it are limited to 108 bytes.
    export ROLLCALL_LAB ROLLCALL_REAL=1
    trap 'rmdir "$ROLLCALL_LAB"' EXIT
    setpriv --pdeathsig KILL unshare --fork --pid --mount --net --uts --ipc --mount-proc --kill-child bash "$0" "$@"
    exit
fi

unset http_proxy https_proxy HTTP_PROXY HTTPS_PROXY all_proxy ALL_PROXY
export PATH=$PATH:/usr/sbin:/sbin
for folder in "$ROLLCALL_LAB" /run /dev/shm /etc/ceph /etc/neutron; do
    if [ -d "$folder" ]; then mount -t tmpfs -o mode=755 lab "$folder"; fi
done
mount -t sysfs lab /sys
mkdir "$ROLLCALL_LAB"/{logs,tmp} /run/lock
export TMPDIR=$ROLLCALL_LAB/tmp
# The file must be read-only: libvirt would take a writable one for a new KVM, and probe QEMU again at every call.
if [ -e /dev/kvm ]; then touch "$ROLLCALL_LAB/no-kvm" && mount --bind -o ro "$ROLLCALL_LAB/no-kvm" /dev/kvm; fi

printf '127.0.0.1 localhost\n192.0.2.1 controller\n' >"$ROLLCALL_LAB/hosts"
mount --bind "$ROLLCALL_LAB/hosts" /etc/hosts
echo 'nameserver 127.0.0.1' >"$ROLLCALL_LAB/resolv.conf"
mount --bind "$ROLLCALL_LAB/resolv.conf" /etc/resolv.conf
hostname controller

ip link set lo up
# A bridge otherwise takes its address from its ports, and changes it as nodes come and go.
ip link add lab address 02:00:00:00:00:01 type bridge
ip address add 192.0.2.1/24 dev lab
ip link set lab up

status=0
"$@" || status=$?
if [ -n "${ROLLCALL_LAB_LOGS:-}" ]; then
    mkdir -p "$ROLLCALL_LAB_LOGS" && cp -r "$ROLLCALL_LAB/logs/." "$ROLLCALL_LAB_LOGS"
fi
exit $status
