# Moves the folder `folder`, of the replica `number`, to this machine.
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
