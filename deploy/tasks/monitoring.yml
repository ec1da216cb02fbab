- name: Make folders for them
  ansible.builtin.file: { path: "{{ item }}", state: directory, mode: "755" }
  loop: [/etc/prometheus/rollcall, /etc/grafana/provisioning/dashboards, /etc/grafana/rollcall]

- ansible.builtin.import_tasks: client.yml
  vars:
    title: prometheus
    role: read
    folder: /etc/prometheus/rollcall/client
    owner: "{{ rollcall_prometheus_user | default('prometheus') }}"

- name: Ask for the replicas' addresses
  ansible.builtin.set_fact:
    rollcall_servers: >-
      {{ lookup('ansible.builtin.file', rollcall.client) | regex_search('(?s)servers = \[.*?"\s*,?\s*\]') | regex_findall('"(.*?)"') }}

- name: Write the scrape job
  ansible.builtin.template: { src: "{{ playbook_dir }}/templates/scrape.yml.j2", dest: /etc/prometheus/rollcall/scrape.yml, mode: "644" }

- name: Copy the alerts and the dashboard
  ansible.builtin.copy: { src: "{{ playbook_dir }}/{{ item.0 }}", dest: "{{ item.1 }}", mode: "644" }
  loop:
    - [alerts.yml, /etc/prometheus/rollcall/alerts.yml]
    - [dashboard.json, /etc/grafana/rollcall/dashboard.json]

- name: Have Grafana load it
  ansible.builtin.copy:
    content: "{{ {'apiVersion': 1, 'providers': [{'name': 'rollcall', 'options': {'path': '/etc/grafana/rollcall'}}]} | to_nice_yaml }}"
    dest: /etc/grafana/provisioning/dashboards/rollcall.yml
    mode: "644"
