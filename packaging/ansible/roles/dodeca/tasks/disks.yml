---
# A disk that has a config file is left alone: it may be stopped or unmounted for maintenance.
- name: Add each new disk
  ansible.builtin.command:
    cmd: >-
      {% if dodeca_is_trial %}
      {{ dodeca_binary | quote }} node add {{ item.name | quote }} --capacity={{ dodeca_trial_capacity }}
      --config={{ dodeca_etc | quote }}/admin.toml --config-directory={{ dodeca_etc | quote }}/nodes
      --data-root={{ dodeca_trial_root | quote }}/srv/dodeca --fast-root={{ dodeca_trial_root | quote }}/srv/dodeca-fast
      {% else %}
      /usr/sbin/dodeca-add-disk {% if dodeca_luks_key_file %}--luks {{ dodeca_luks_key_file | quote }}{% endif %}
      {% if dodeca_fast_device %}--fast-device {{ dodeca_fast_device | quote }}{% endif %}
      {{ item.device | quote }} {{ item.name | quote }}
      {% endif %}
      {% if dodeca_disk_fast_capacity %}--fast-capacity={{ dodeca_disk_fast_capacity | quote }}{% endif %}
      --rack={{ dodeca_rack | quote }} --new-rack --listen={{ dodeca_address | quote }}:{{ item.port | int }}
      {% for key, value in dodeca_monitoring_settings | dictsort %}
      --{{ key | replace('_', '-') }}={{ value | quote }}
      {% endfor %}
    creates: "{{ dodeca_etc }}/nodes/{{ item.name }}.toml"
  loop: "{{ dodeca_disks }}"
  vars:
    dodeca_disk_fast_capacity: "{{ item.fast_capacity | default(dodeca_fast_capacity) }}"
  register: dodeca_additions

- name: Start the trial's nodes
  ansible.builtin.include_tasks: trial_process.yml
  vars:
    dodeca_process: "{{ item.name }}"
    dodeca_arguments: [node, run, "--name={{ item.name }}", "--config={{ dodeca_etc }}/nodes/{{ item.name }}.toml"]
  loop: "{{ dodeca_disks }}"
  when: dodeca_is_trial
