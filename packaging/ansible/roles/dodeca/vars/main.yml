---
dodeca_is_trial: "{{ dodeca_trial_root | length > 0 }}"
dodeca_etc: "{{ dodeca_trial_root }}/etc/dodeca"
dodeca_admin_flag: --config={{ dodeca_admin_directory }}/admin.toml
dodeca_machines: "{{ groups.dodeca | map('extract', hostvars) | list }}"
dodeca_disk_names: >-
  {{ dodeca_machines | map(attribute='dodeca_disks', default=[]) | flatten | map(attribute='name') | list }}
dodeca_add_disk_script: /usr/sbin/dodeca-add-disk
dodeca_added_names: >-
  {{ dodeca_machines | map(attribute='dodeca_additions.results', default=[]) | flatten | select('changed')
     | map(attribute='item.name') | list }}
dodeca_removed_names: >-
  {{ (hostvars[ansible_play_hosts[0]].dodeca_removals.stdout | from_json).removed_nodes
     | difference(dodeca_added_names) }}
dodeca_monitoring_settings: >-
  {{ {'monitoring_certificate': dodeca_monitoring_certificate, 'monitoring_key': dodeca_monitoring_key}
     if dodeca_monitoring_certificate else {} }}
