#!/bin/bash
# Builds a small bootable disk from Debian's kernel and BusyBox: guest.sh FILE.
# Its guest asks for an address on each card, and serves its disk's files over HTTP. It counts its boots in `boots`.
set -euo pipefail
out=$(realpath "$1")
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
cd "$work"
chown _apt .

kernel=$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends: linux-image/ { print $2 }')
apt-get -qq -o Acquire::Retries=3 download "$kernel" busybox-static
for package in *.deb; do dpkg-deb -x "$package" all; done

mkdir -p root/{bin,dev,disk,proc,sys}
cp all/bin/busybox root/bin
modules="virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci virtio_blk failover net_failover
    virtio_net fat vfat nls_cp437 nls_ascii"
for module in $modules; do find all -name "$module.ko" -exec cp {} root \;; done
cat >root/init <<END
#!/bin/busybox sh
/bin/busybox mount -t proc proc /proc
/bin/busybox --install -s /bin
mount -t devtmpfs dev /dev; mount -t sysfs sys /sys
for module in $(xargs <<<"$modules"); do insmod /\$module.ko; done
mount -t vfat -o sync /dev/vda /disk && echo booted >>/disk/boots && httpd -h /disk
for card in /sys/class/net/eth*; do ip link set \${card##*/} up; udhcpc -i \${card##*/} -s /lease -t 0 -T 1 -f & done
exec sleep inf
END
cat >root/lease <<'END'
#!/bin/sh
if [ "$1" = bound ]; then ip address add "$ip/$mask" dev "$interface"; fi
END
chmod +x root/init root/lease
(cd root && find . | bin/busybox cpio -o -H newc >../initrd 2>/dev/null)

printf 'default /vmlinuz initrd=/initrd console=ttyS0 quiet no_timer_check\n' >syslinux.cfg
cp all/boot/vmlinuz-* vmlinuz
mformat -i disk -C -t 64 -h 16 -s 63 ::
mcopy -i disk vmlinuz initrd syslinux.cfg ::
syslinux --install disk
cp disk "$out.$$" && mv "$out.$$" "$out"
