# Installs and starts a Rollcall agent on every host of the inventory. It is safe to run again.
#
#   ansible-playbook -i inventory --forks 100 -e rollcall_bundle="$PWD/agent.run" deploy/agents.yml
#
# rollcall_bundle   The absolute path of the file that `rollcall enroll bundle` wrote.
# rollcall_host     The host's name in the roster. Default: its name in the inventory.
# rollcall_dir      Install under this folder and run in the background. Default: install a systemd service.
- name: Start Rollcall agents
  hosts: all
  gather_facts: false
  strategy: free # A slow host holds up no other.
  become: "{{ rollcall_dir is not defined }}"
  tasks:
    # `script` copies the file to a private folder, and removes it afterwards: no token stays on the host.
    - name: Run the bundle
      ansible.builtin.script:
        cmd: >-
          {{ rollcall_bundle | quote }}
          {{ ('--host=' ~ rollcall_host | default(inventory_hostname)) | quote }}
          {{ ('--dir=' ~ rollcall_dir) | quote if rollcall_dir is defined else '' }}
      register: rollcall_run
      changed_when: "'Started: ' in rollcall_run.stdout"
