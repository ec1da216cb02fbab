- name: Settle the variables
  ansible.builtin.set_fact:
    rollcall:
      is_wanted: "{{ {'present': true, 'absent': false}[rollcall_state | default('present')] }}"
      command: "{{ rollcall_command | default('rollcall') }}"
      home: "{{ home }}"
      site: "{{ home }}/rollcall-site"
      client: "{{ home }}/rollcall-site/clients/operate/client.toml"
      wheels: "{{ [home, rollcall_wheels | default('wheels')] | path_join }}"
      roster: "{{ [home, rollcall_roster | default('hosts.csv')] | path_join }}"
      template: "{{ [home, rollcall_template | default('sources.toml')] | path_join }}"
      address: "{{ rollcall_address | default(ansible_host) | default(inventory_hostname) }}"
  vars:
    home: "{{ rollcall_home | default(lookup('ansible.builtin.env', 'PWD')) }}"

- delegate_to: localhost
  run_once: true
  block:
    - name: Create the cluster's keys and folders
      when: rollcall.is_wanted and (rollcall.site ~ '/authority/site.json') is not file
      ansible.builtin.command:
        argv: >-
          {{ [rollcall.command, 'init', rollcall.site, '--dns-name=' ~ rollcall_dns_name | default('')]
          + addresses | map('regex_replace', '^', '--host=') | list }}
      vars:
        # A replica that --limit leaves out has no such fact. Then the site exists already.
        addresses: "{{ groups.rollcall_replicas | map('extract', hostvars, ['rollcall', 'address']) }}"

    - name: Find the wheels
      when: rollcall.is_wanted
      ansible.builtin.find:
        paths: "{{ rollcall.wheels }}"
        patterns: "*.whl"
        get_checksum: true
      register: rollcall_found
      failed_when: not rollcall_found.files | map(attribute='path') | map('basename') | select('match', 'rollcall-')

    - name: Ask the store whether an incident is open
      when: not rollcall.is_wanted
      ansible.builtin.command:
        argv: ["{{ rollcall.command }}", status, --json, "--config={{ rollcall.client }}"]
      register: rollcall_status
      changed_when: false
      failed_when: false

    - name: Ask it whether a hand-back has left a host
      when: not rollcall.is_wanted
      ansible.builtin.command:
        argv: ["{{ rollcall.command }}", queue, --json, "--config={{ rollcall.client }}"]
      register: rollcall_queue
      changed_when: false
      failed_when: false

    - name: Remove nothing while a daemon may be held
      when: not rollcall.is_wanted and not rollcall_regardless | default(false) | bool
      ansible.builtin.assert:
        that:
          - rollcall_status.rc == 0
          - not (rollcall_status.stdout | from_json).stale
          - (rollcall_status.stdout | from_json).phase in ['empty', 'observing', 'standby']
          - rollcall_queue.stdout | from_json | selectattr('cause', 'eq', 'not-handed-back') | list | length == 0
        quiet: true
        fail_msg: >-
          An incident is open, its hand-back has left a host, or the store does not answer. So a held daemon could stay
          held. End the incident with `rollcall handback`. If you know that nothing is held, add -e rollcall_regardless=true.

- name: Name the release by its wheels
  when: rollcall.is_wanted
  ansible.builtin.set_fact:
    rollcall_release: "{{ (rollcall_found.files | map(attribute='checksum') | sort | join | hash('sha256'))[:16] }}"
