---
# No task restarts a daemon, because a restart needs a lease.
- name: Check the rack
  ansible.builtin.assert:
    that: dodeca_rack | default('') in dodeca_racks
    fail_msg: dodeca_rack={{ dodeca_rack | default('') }} is not in dodeca_racks
    quiet: true
  when: dodeca_monitor or dodeca_disks

- name: Check that the names of the disks are unique
  ansible.builtin.assert:
    that: dodeca_disk_names | unique | length == dodeca_disk_names | length
    fail_msg: two entries of dodeca_disks have the same name
    quiet: true
  when: inventory_hostname == ansible_play_hosts[0]

- name: Install the package and the cluster's identity
  ansible.builtin.import_tasks: install.yml

- name: Start the monitor
  ansible.builtin.include_tasks: monitor.yml
  when: dodeca_monitor | length > 0

- name: Start the nodes
  ansible.builtin.import_tasks: disks.yml

- name: Start the gateway
  ansible.builtin.include_tasks: daemon.yml
  vars:
    dodeca_role: gateway
    dodeca_settings: >-
      {{ {'listen': dodeca_address ~ ':9000', 'monitoring_listen': dodeca_address ~ ':7199'}
         | combine(dodeca_gateway_settings) }}
  when: dodeca_gateway | bool

- name: Assign slots to the nodes
  ansible.builtin.import_tasks: placement.yml
  when: inventory_hostname == ansible_play_hosts[0]
