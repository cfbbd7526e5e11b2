---
- name: Write the config file of the {{ dodeca_role }}
  ansible.builtin.template:
    src: settings.toml.j2
    dest: "{{ dodeca_etc }}/{{ dodeca_role }}.toml"
    mode: "0644"
    validate: "{{ dodeca_binary | quote }} {{ dodeca_role }} run --check-config --config %s"

- name: Start the unit of the {{ dodeca_role }}
  ansible.builtin.systemd:
    name: dodeca-{{ dodeca_role }}
    enabled: true
    state: started
  when: not dodeca_is_trial

- name: Start the trial's {{ dodeca_role }}
  ansible.builtin.include_tasks: trial_process.yml
  vars:
    dodeca_process: "{{ dodeca_role }}"
    dodeca_arguments: ["{{ dodeca_role }}", run, "--config={{ dodeca_etc }}/{{ dodeca_role }}.toml"]
  when: dodeca_is_trial
