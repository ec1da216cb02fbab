# A replica's data and an agent's state stay, since a fence and the record of requests cannot be made again.
- name: Stop and remove the services
  ansible.builtin.raw: |
    set -e
    for unit in rollcall-nightly.timer rollcall-nightly.service rollcall-agent.service rollcall-server.service; do
      if [ -e /etc/systemd/system/$unit ]; then
        systemctl stop $unit; systemctl disable --quiet $unit; rm /etc/systemd/system/$unit; echo Removed
      fi
    done
    if [ -d /run/systemd/system ]; then systemctl daemon-reload; fi
    for path in /usr/local/bin/rollcall /opt/rollcall-releases /opt/rollcall-agent /etc/rollcall/nightly \
        /etc/grafana/rollcall /etc/grafana/provisioning/dashboards/rollcall.yml /etc/prometheus/rollcall; do
      if [ -e $path ] || [ -L $path ]; then rm -r $path; echo Removed; fi
    done
  register: rollcall_removal
  changed_when: "'Removed' in rollcall_removal.stdout"
