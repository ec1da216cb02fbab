# Gives this host the folder `folder`, of a client with the role `role`, for the user `owner`.
- name: Look for its certificate
  ansible.builtin.stat: { path: "{{ folder }}/client.toml" }
  register: rollcall_enrolled

- when: not rollcall_enrolled.stat.exists
  block:
    - name: Make a private folder
      delegate_to: localhost
      become: false
      ansible.builtin.tempfile: { state: directory }
      register: rollcall_scratch

    - name: Enrol it
      delegate_to: localhost
      become: false
      ansible.builtin.command:
        argv:
          - "{{ rollcall.command }}"
          - enroll
          - client
          - "{{ title }}@{{ inventory_hostname }}"
          - "--role={{ role }}"
          - "--out={{ rollcall_scratch.path }}"
          - "--site={{ rollcall.site }}"

    - name: Copy its folder, with the settings last
      ansible.builtin.copy:
        src: "{{ rollcall_scratch.path }}/{{ item }}"
        dest: "{{ folder }}/"
        owner: "{{ owner }}"
        mode: "600"
        directory_mode: "700"
      loop: [credentials, client.toml]
  always:
    - name: Keep no copy
      delegate_to: localhost
      become: false
      when: rollcall_scratch.path is defined
      ansible.builtin.file: { path: "{{ rollcall_scratch.path }}", state: absent }
