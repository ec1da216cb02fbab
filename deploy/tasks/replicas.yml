# Replicas of two releases refuse each other, so all stop before any starts anew.
- name: Look at what is installed
  ansible.builtin.stat: { path: "{{ item }}" }
  loop: [/var/lib/rollcall/server.toml, /etc/systemd/system/rollcall-server.service]
  register: rollcall_installed

- name: Give a new replica its folder
  when: inventory_hostname in groups.rollcall_replicas and not rollcall_installed.results[0].stat.exists
  vars:
    number: "{{ rollcall_replica | default(groups.rollcall_replicas.index(inventory_hostname)) }}"
    folder: "{{ rollcall.site }}/replica-{{ number }}"
  block:
    - name: Write one for a machine that replaces a lost one
      delegate_to: localhost
      become: false
      ansible.builtin.command:
        argv: ["{{ rollcall.command }}", enroll, replica, "{{ number }}", "--out={{ folder }}", "--site={{ rollcall.site }}"]
        creates: "{{ folder }}/server.toml"

    - name: Check that it is this machine's
      ansible.builtin.assert:
        that: "listens | regex_replace(':[0-9]+$') | trim('[]') == rollcall.address"
        quiet: true
        fail_msg: "Replica {{ number }} is at {{ listens }}, not {{ rollcall.address }}. Set this host's rollcall_replica."
      vars:
        listens: >-
          {{ lookup('ansible.builtin.file', folder ~ '/server.toml') | regex_findall('listen_api = "(.*)"') | first }}

    - name: Pack it
      delegate_to: localhost
      become: false
      ansible.builtin.command:
        argv: [tar, -C, "{{ folder }}", -cf, "{{ folder }}/../.replica-{{ number }}.tar", --exclude=./server.toml, .]

    - name: Make its home
      ansible.builtin.file: { path: /var/lib/rollcall, state: directory, owner: rollcall, group: rollcall, mode: "700" }

    - name: Unpack it there
      ansible.builtin.unarchive:
        src: "{{ rollcall.site }}/.replica-{{ number }}.tar"
        dest: /var/lib/rollcall
        owner: rollcall
        group: rollcall

    - name: Read its settings
      ansible.builtin.set_fact:
        rollcall_settings: "{{ lookup('ansible.builtin.file', folder ~ '/server.toml', rstrip=false) }}"

    # Before it can start: a second machine with a founder's empty log would vote as if it had never been away.
    - name: Keep no copy
      delegate_to: localhost
      become: false
      ansible.builtin.file: { path: "{{ item }}", state: absent }
      loop: ["{{ folder }}", "{{ rollcall.site }}/.replica-{{ number }}.tar"]

    - name: Write its settings
      ansible.builtin.copy:
        content: "{{ rollcall_settings }}"
        dest: /var/lib/rollcall/server.toml
        owner: rollcall
        group: rollcall
        mode: "600"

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
