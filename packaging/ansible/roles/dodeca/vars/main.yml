---
dodeca_is_trial: "{{ dodeca_trial_root | length > 0 }}"
dodeca_etc: "{{ dodeca_trial_root }}/etc/dodeca"
dodeca_admin_flag: --config={{ dodeca_admin_directory }}/admin.toml
dodeca_machines: "{{ groups.dodeca | map('extract', hostvars) | list }}"
dodeca_disk_names: >-
  {{ dodeca_machines | map(attribute='dodeca_disks', default=[]) | flatten | map(attribute='name') | list }}
dodeca_monitoring_settings: >-
  {{ {'monitoring_certificate': dodeca_monitoring_certificate, 'monitoring_key': dodeca_monitoring_key}
     if dodeca_monitoring_certificate else {} }}
