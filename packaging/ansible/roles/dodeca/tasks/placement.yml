---
- name: Change the cluster from the admin machine
  delegate_to: localhost
  become: false
  block:
    - name: Wait until every node has registered
      ansible.builtin.command:
        argv: ["{{ dodeca_binary }}", status, --json, "{{ dodeca_admin_flag }}"]
      register: dodeca_status
      changed_when: false
      until: >-
        dodeca_status.rc == 0 and not
        dodeca_disk_names | difference(dodeca_removed_names)
        | difference((dodeca_status.stdout | from_json).nodes | map(attribute='name'))
      retries: 120
      delay: 1

    - name: Activate a new cluster
      ansible.builtin.command:
        argv: ["{{ dodeca_binary }}", cluster, activate, --timeout=10m, "{{ dodeca_admin_flag }}"]
      changed_when: true
      register: dodeca_activation
      when: (dodeca_status.stdout | from_json).placement_groups.total == 0

    - name: Start moving data to the added disks
      ansible.builtin.command:
        argv: ["{{ dodeca_binary }}", rebalance, start, "{{ dodeca_admin_flag }}"]
      changed_when: true
      vars:
        # The run that added them may have been interrupted before this task.
        dodeca_has_unfilled_disks: >-
          {{ (dodeca_status.stdout | from_json).nodes | selectattr('name', 'in', dodeca_disk_names)
             | selectattr('state', 'in', ['up', 'catching-up']) | selectattr('slot_count', 'eq', 0)
             | list | length > 0 }}
      when:
        - dodeca_activation is skipped
        - dodeca_added_names | length > 0 or dodeca_has_unfilled_disks
