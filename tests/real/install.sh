#!/bin/bash
# Installs what the tests on real systems need: Debian 12 packages, and libvirt's binding in the virtual environment.
#   tests/real/install.sh [RELEASE...]
# Zed is among the packages. Each other release of OpenStack that is named gets a virtual environment of its own.
# Safe to repeat. Starts no service.
set -euo pipefail

root=$(cd "$(dirname "$0")/../.." && pwd)
python=${PYTHON:-$root/.venv/bin/python}
share=/var/cache/rollcall-lab  # Those environments, and files unpacked from packages that must not be installed.

packages=(
    systemd libvirt-daemon libvirt-daemon-driver-qemu libvirt-clients libvirt-dev pkg-config gcc sasl2-bin libsasl2-modules
    qemu-system-x86 qemu-utils qemu-block-extra swtpm swtpm-tools genisoimage syslinux mtools
    openvswitch-switch ovn-central ovn-host dnsmasq-base dnsmasq-utils
    iproute2 iptables nftables procps util-linux bindfs
    lvm2 tgt libiscsi-bin ceph-mon ceph-osd ceph-mgr ceph-common python3-rbd
    mariadb-server mariadb-backup rabbitmq-server
    python3-pymysql python3-libvirt python3-openstackclient python3-venv python3-dev
    python3-nova python3-neutron python3-cinder python3-placement python3-keystone python3-glance
)
# Only their paste files are wanted: installing them would create users, databases and services.
unpacked=(nova-common neutron-common cinder-common glance-common)

[ "$(id -u)" = 0 ] || { echo "Installing Debian packages needs root." >&2; exit 1; }

installed() { [ "$(dpkg-query -W -f '${db:Status-Status}' "$1" 2>/dev/null)" = installed ]; }
apt_get() { DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=900 -o Acquire::Retries=3 "$@"; }

missing=()
for package in "${packages[@]}"; do installed "$package" || missing+=("$package"); done
if [ ${#missing[@]} -gt 0 ] || [ ! -e $share/complete ]; then apt_get update; fi

if [ ${#missing[@]} -gt 0 ]; then
    if [ ! -e /usr/sbin/policy-rc.d ]; then
        printf '#!/bin/sh\nexit 101\n' >/usr/sbin/policy-rc.d
        chmod +x /usr/sbin/policy-rc.d
        trap 'rm /usr/sbin/policy-rc.d' EXIT
    fi
    status=0
    /usr/sbin/policy-rc.d mariadb start || status=$?
    [ $status = 101 ] || { echo "/usr/sbin/policy-rc.d would let the packages start services." >&2; exit 1; }
    apt_get install -y --no-install-recommends "${missing[@]}"
fi

if [ ! -e $share/complete ]; then
    mkdir -p $share
    (cd $share && apt_get download "${unpacked[@]}" && for deb in *.deb; do dpkg-deb -x "$deb" . && rm "$deb"; done)
    touch $share/complete
fi

[ $share/guest.raw -nt "$root/tests/real/lab/guest.sh" ] || "$root/tests/real/lab/guest.sh" $share/guest.raw

getent group libvirt-qemu >/dev/null || groupadd --system libvirt-qemu
getent passwd libvirt-qemu >/dev/null || useradd --system --gid libvirt-qemu --shell /usr/sbin/nologin libvirt-qemu
# Mount points for the lab.
mkdir -p /etc/{libvirt,ceph,neutron} /var/{lib,cache,log}/libvirt /var/lib/{nova,neutron}

"$python" -c 'import libvirt' 2>/dev/null || "$python" -m pip install --quiet 'libvirt-python>=9'

install_release() {
    local pins=$root/tests/real/lab/pins/$1.txt home=$share/openstack/$1
    [ -e "$pins" ] || { echo "There is no OpenStack $1 in tests/real/lab/pins." >&2; exit 1; }
    mkdir -p $share/openstack
    exec 9>"$home.lock"
    flock 9
    if cmp -s "$pins" "$home/installed.txt"; then return; fi
    rm -rf "$home"
    /usr/bin/python3 -m venv "$home"  # Debian's Python, for which Ceph's bindings are built.
    "$home/bin/pip" install --quiet --no-deps --requirement "$pins"
    ln -s /usr/lib/python3/dist-packages/{rados,rbd}.cpython-*.so "$home"/lib/python*/site-packages
    cp "$pins" "$home/installed.txt"
}
for release in "$@"; do [ "$release" = zed ] || (install_release "$release"); done
