# Installs, upgrades or removes all of Rollcall. It is safe to run again. docs/setup.md has the inventory and the variables.
#
#   ansible-playbook -i inventory --forks 100 deploy/site.yml
#   ansible-playbook -i inventory --forks 100 deploy/site.yml -e rollcall_state=absent
#
# Run it in the folder that holds rollcall-site, or is to hold it, on a machine with the same release as the wheels.
- name: Prepare the site
  hosts: rollcall_replicas:rollcall_agents:rollcall_nightly:rollcall_monitoring
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - ansible.builtin.import_tasks: tasks/site.yml

- name: Install the program
  hosts: rollcall_replicas:rollcall_nightly
  gather_facts: false
  become: true
  any_errors_fatal: true # No replica is stopped unless every machine has the new release ready.
  tasks:
    - when: rollcall.is_wanted
      ansible.builtin.import_tasks: tasks/program.yml

- name: Make the agents' bundle
  hosts: rollcall_agents
  gather_facts: false
  tasks:
    - ansible.builtin.import_tasks: tasks/bundle.yml
      when: rollcall.is_wanted

# A new agent speaks to the last release's replicas, but not the other way round. The later play takes all that are left.
- name: Upgrade the agents that run, before their replicas
  hosts: rollcall_agents
  gather_facts: false
  become: true
  strategy: free
  ignore_errors: true # A host that failed here would be left out below, and it may be a replica.
  ignore_unreachable: true
  tasks:
    - when:
        - rollcall.is_wanted
        - groups.rollcall_replicas | map('extract', hostvars) | selectattr('rollcall_is_outdated', 'true') | list
      block:
        - name: Look for an agent
          ansible.builtin.raw: systemctl is-active --quiet rollcall-agent
          register: rollcall_running
          changed_when: false
          failed_when: false

        - ansible.builtin.import_tasks: tasks/agents.yml
          when: rollcall_running.rc | default(1) == 0

- name: Install the replicas
  hosts: rollcall_replicas:rollcall_nightly
  gather_facts: false
  become: true
  any_errors_fatal: true
  tasks:
    - ansible.builtin.import_tasks: tasks/replicas.yml
      when: rollcall.is_wanted

- name: Install the agents
  hosts: rollcall_agents
  gather_facts: false
  become: true
  strategy: free # A slow host holds up no other.
  tasks:
    - ansible.builtin.import_tasks: tasks/agents.yml
      when: rollcall.is_wanted

- name: Install the nightly timer
  hosts: rollcall_nightly
  gather_facts: false
  become: true
  tasks:
    - ansible.builtin.import_tasks: tasks/nightly.yml
      when: rollcall.is_wanted

- name: Install the settings of Prometheus and Grafana
  hosts: rollcall_monitoring
  gather_facts: false
  become: true
  tasks:
    - ansible.builtin.import_tasks: tasks/monitoring.yml
      when: rollcall.is_wanted

- name: Remove Rollcall
  hosts: rollcall_replicas:rollcall_agents:rollcall_nightly:rollcall_monitoring
  gather_facts: false
  become: true
  tasks:
    - ansible.builtin.import_tasks: tasks/removal.yml
      when: not rollcall.is_wanted
