# Replicas of two releases refuse each other, so all stop before any starts anew.
- name: Look at what is installed
  ansible.builtin.stat: { path: "{{ item }}" }
  loop: [/var/lib/rollcall/server.toml, /etc/systemd/system/rollcall-server.service]
  register: rollcall_installed

# It is included, since Ansible works out a task's loop even where it skips the task, and only a replica has a number.
- name: Give a new replica its folder
  when: inventory_hostname in groups.rollcall_replicas and not rollcall_installed.results[0].stat.exists
  vars:
    number: "{{ rollcall_replica | default(groups.rollcall_replicas.index(inventory_hostname)) }}"
    folder: "{{ rollcall.site }}/replica-{{ number }}"
  ansible.builtin.include_tasks: new_replica.yml

- name: Write the service
  when: inventory_hostname in groups.rollcall_replicas
  ansible.builtin.copy: { src: "{{ playbook_dir }}/rollcall-server.service", dest: /etc/systemd/system/, mode: "644" }

# The outage lasts from here until they have started.
- name: Stop a replica of another release
  when: rollcall_installed.results[1].stat.exists and rollcall_is_outdated
  ansible.builtin.systemd: { name: rollcall-server, state: stopped }

- name: Switch to this release
  ansible.builtin.file:
    src: "/opt/rollcall-releases/{{ rollcall_release }}/bin/rollcall"
    dest: /usr/local/bin/rollcall
    state: link
    force: true
    follow: false

- name: Start it
  when: inventory_hostname in groups.rollcall_replicas
  ansible.builtin.systemd: { name: rollcall-server, state: started, enabled: true, daemon_reload: true }

- name: Wait for a quorum
  delegate_to: localhost
  run_once: true
  become: false
  ansible.builtin.command:
    argv: ["{{ rollcall.command }}", status, --json, "--config={{ rollcall.client }}"]
  register: rollcall_status
  until: rollcall_status.rc == 0 and not (rollcall_status.stdout | from_json).stale
  retries: 60
  delay: 2
  changed_when: false
