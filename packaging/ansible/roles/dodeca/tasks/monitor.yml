---
# The inventory names the founding monitors, which a replacement or a recovery may have retired.
- name: Find the id of a monitor that was added without the role
  ansible.builtin.command:
    argv: [grep, --no-messages, '^\s*id\s*=', "{{ dodeca_etc }}/monitor.toml"]
  register: dodeca_added_monitor_id
  changed_when: false
  failed_when: false

- name: List the monitors of an existing cluster
  ansible.builtin.command:
    argv: ["{{ dodeca_binary }}", status, --json, --timeout=15s, "{{ dodeca_admin_flag }}"]
  delegate_to: localhost
  become: false
  register: dodeca_monitor_status
  changed_when: false
  failed_when: false
  when: dodeca_present_id.stdout | length > 0

- name: Start the founding monitor
  ansible.builtin.include_tasks: daemon.yml
  vars:
    dodeca_role: monitor
    dodeca_settings:
      name: "{{ dodeca_monitor }}"
      data_directory: "{{ dodeca_trial_root }}/var/lib/dodeca/monitor"
      monitoring_listen: "{{ dodeca_address }}:7200"
  when:
    - dodeca_added_monitor_id.stdout | length == 0
    - dodeca_monitor_status.rc | default(1) != 0 or dodeca_monitor in
      (dodeca_monitor_status.stdout | from_json).monitors.members | map(attribute='name')
