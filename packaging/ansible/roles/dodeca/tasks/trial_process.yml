---
- name: Start the process {{ dodeca_process }}
  ansible.builtin.command:
    cmd: >-
      /sbin/start-stop-daemon --start --background --make-pidfile
      --pidfile {{ dodeca_trial_root | quote }}/{{ dodeca_process | quote }}.pid
      --output {{ dodeca_trial_root | quote }}/{{ dodeca_process | quote }}.log
      --startas {{ dodeca_binary | quote }} -- {{ dodeca_arguments | map('quote') | join(' ') }}
  register: dodeca_start
  changed_when: dodeca_start.rc == 0
  failed_when: dodeca_start.rc > 1
