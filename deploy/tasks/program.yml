# Each release has a folder of its own, so that the old one runs on until the new one is whole.
- name: Add the user
  ansible.builtin.user: { name: rollcall, system: true, create_home: false, home: /var/lib/rollcall }

- name: Look for this release
  ansible.builtin.stat: { path: "/opt/rollcall-releases/{{ rollcall_release }}/whole" }
  register: rollcall_staged

- when: not rollcall_staged.stat.exists
  vars:
    folder: "/opt/rollcall-releases/{{ rollcall_release }}"
  block:
    - name: Copy the wheels
      ansible.builtin.copy:
        src: "{{ rollcall.wheels }}/"
        dest: "{{ folder }}/wheels/"
        mode: "644"
        directory_mode: "755"

    - name: Install them
      ansible.builtin.shell: |
        set -e; umask 022
        {{ rollcall_python | default('python3') | quote }} -m venv {{ folder }}
        {{ folder }}/bin/pip install --quiet --no-index --find-links {{ folder }}/wheels {{ folder }}/wheels/*.whl
        {{ folder }}/bin/rollcall --version
        rm -r {{ folder }}/wheels; sync -f {{ folder }}; touch {{ folder }}/whole

- name: Look at which release is in use
  ansible.builtin.stat: { path: /usr/local/bin/rollcall }
  register: rollcall_in_use

- name: Note whether that is another
  ansible.builtin.set_fact:
    rollcall_is_outdated: >-
      {{ rollcall_in_use.stat.exists
      and rollcall_in_use.stat.lnk_target | default('') != '/opt/rollcall-releases/' ~ rollcall_release ~ '/bin/rollcall' }}
