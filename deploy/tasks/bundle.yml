# A new bundle enrols and restarts every agent that runs it. So a host runs one only if what it is made from has changed.
- delegate_to: localhost
  run_once: true
  block:
    - name: Make a bundle
      ansible.builtin.command:
        argv: >-
          {{ [rollcall.command, 'enroll', 'bundle', '--site=' ~ rollcall.site, '--roster=' ~ rollcall.roster]
          + ['--out=' ~ rollcall.site ~ '/agent.run']
          + (['--template=' ~ rollcall.template] if rollcall.template is file else []) }}
      changed_when: false

    - name: Read what it is made from
      ansible.builtin.set_fact:
        rollcall_roster_lines: "{{ lookup('ansible.builtin.file', rollcall.roster).splitlines() }}"
        rollcall_made_from: >-
          {{ [rollcall_release, lookup('ansible.builtin.file', rollcall.site ~ '/authority/agents.pem')]
          + ([lookup('ansible.builtin.file', rollcall.template)] if rollcall.template is file else []) }}
