- vars:
    host: "{{ rollcall_host | default(inventory_hostname) }}"
    mark: /var/lib/rollcall-agent/installed-from
    wanted: "{{ [rollcall_made_from, rollcall_roster_lines | select('contains', host) | list] | to_json | hash('sha256') }}"
  block:
    # Neither task needs a Python that Ansible can use.
    - name: Look at the agent
      ansible.builtin.raw: "systemctl is-active --quiet rollcall-agent && cat {{ mark }}"
      register: rollcall_agent
      changed_when: false
      failed_when: false

    - when: wanted not in rollcall_agent.stdout or rollcall_enrol_anew | default(false) | bool
      block:
        - name: Run the bundle
          ansible.builtin.script:
            cmd: "{{ (rollcall.site ~ '/agent.run') | quote }} {{ ('--host=' ~ host) | quote }}"
          register: rollcall_run

        - name: Show what only you can add to its sources
          vars:
            notes: "{{ rollcall_run.stdout_lines | default([]) | select('match', '# ') | list }}"
          ansible.builtin.debug:
            msg: "{{ notes }}"
          when: notes | length > 0

        - name: Note what it was made from
          ansible.builtin.raw: "echo {{ wanted }} > {{ mark }}"
