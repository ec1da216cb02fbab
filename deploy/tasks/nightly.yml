- name: Make a folder for settings
  ansible.builtin.file: { path: /etc/rollcall, state: directory, mode: "755" }

- ansible.builtin.import_tasks: client.yml
  vars: { title: nightly, role: operate, folder: /etc/rollcall/nightly, owner: "{{ rollcall_nightly_user | default('root') }}" }

- name: Write the service and its timer
  ansible.builtin.template: { src: "{{ playbook_dir }}/templates/{{ item }}.j2", dest: "/etc/systemd/system/{{ item }}", mode: "644" }
  loop: [rollcall-nightly.service, rollcall-nightly.timer]

- name: Start the timer
  ansible.builtin.systemd: { name: rollcall-nightly.timer, state: started, enabled: true, daemon_reload: true }
