---
- name: List the config files of the nodes
  ansible.builtin.find:
    paths: "{{ dodeca_etc }}/nodes"
    patterns: "*.toml"
  register: dodeca_node_configs

- name: List the additions that were interrupted
  ansible.builtin.find:
    paths: "{{ dodeca_etc }}/nodes"
    patterns: "*.incomplete"
  register: dodeca_incomplete_markers

# After `dodeca rack rename`, the old name would make a second failure domain of this machine.
- name: Check the rack of the new disks
  vars:
    dodeca_configured_names: >-
      {{ dodeca_node_configs.files | map(attribute='path') | map('basename') | map('splitext') | map('first') | list }}
  when:
    - dodeca_configured_names | length > 0
    - dodeca_disks | rejectattr('name', 'in', dodeca_configured_names) | list | length > 0
  block:
    - name: Read the racks of the nodes
      ansible.builtin.command:
        argv: ["{{ dodeca_binary }}", status, --json, "--config={{ dodeca_etc }}/admin.toml"]
      register: dodeca_rack_status
      changed_when: false

    - name: Compare the rack with that of the machine's nodes
      ansible.builtin.assert:
        that: dodeca_other_racks | length == 0
        fail_msg: >-
          dodeca_rack={{ dodeca_rack }}, but this machine has nodes in rack {{ dodeca_other_racks | join(', ') }};
          correct the inventory
        quiet: true
      vars:
        dodeca_other_racks: >-
          {{ (dodeca_rack_status.stdout | from_json).nodes | selectattr('name', 'in', dodeca_configured_names)
             | map(attribute='rack') | difference([dodeca_rack | string]) }}

# A disk whose addition has finished is left alone: it may be stopped or unmounted for maintenance.
- name: Add each new disk
  ansible.builtin.command:
    cmd: >-
      {% if dodeca_is_trial %}
      {{ dodeca_binary | quote }} node add {{ item.name | quote }} --capacity={{ dodeca_trial_capacity }}
      --config={{ dodeca_etc | quote }}/admin.toml --config-directory={{ dodeca_etc | quote }}/nodes
      --data-root={{ dodeca_trial_root | quote }}/srv/dodeca
      {% else %}
      {{ dodeca_add_disk_script | quote }}
      {% if dodeca_luks_key_file %}--luks {{ dodeca_luks_key_file | quote }}{% endif %}
      {{ item.device | quote }} {{ item.name | quote }}
      {% endif %}
      --rack={{ dodeca_rack | quote }} --new-rack --listen={{ dodeca_address | quote }}:{{ item.port | int }}
      {% for key, value in dodeca_monitoring_settings | dictsort %}
      --{{ key | replace('_', '-') }}={{ value | quote }}
      {% endfor %}
    creates: "{{ omit if dodeca_is_incomplete else dodeca_path_prefix ~ '.toml' }}"
  vars:
    dodeca_path_prefix: "{{ dodeca_etc }}/nodes/{{ item.name }}"
    dodeca_is_incomplete: >-
      {{ item.name ~ '.incomplete' in dodeca_incomplete_markers.files | map(attribute='path') | map('basename') }}
  loop: "{{ dodeca_disks }}"
  register: dodeca_additions

- name: List the removals of nodes, which the inventory may still name
  ansible.builtin.command:
    argv: ["{{ dodeca_binary }}", node, list, --json, "{{ dodeca_admin_flag }}"]
  delegate_to: localhost
  become: false
  register: dodeca_removals
  changed_when: false
  when: inventory_hostname == ansible_play_hosts[0]

- name: Start the trial's nodes
  ansible.builtin.include_tasks: trial_process.yml
  vars:
    dodeca_process: "{{ item.name }}"
    dodeca_arguments: [node, run, "--name={{ item.name }}", "--config={{ dodeca_etc }}/nodes/{{ item.name }}.toml"]
  loop: "{{ dodeca_disks }}"
  when: dodeca_is_trial and item.name not in dodeca_removed_names
