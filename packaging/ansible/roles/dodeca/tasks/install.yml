---
- name: Create the cluster's identity
  ansible.builtin.command:
    cmd: >-
      {{ dodeca_binary | quote }} cluster init --dir={{ dodeca_admin_directory | quote }}
      {% for machine in dodeca_machines if machine.dodeca_monitor | default('') %}
      --monitor={{ machine.dodeca_monitor | quote }},{{ machine.dodeca_rack | quote }},{{
      machine.dodeca_address | default(machine.inventory_hostname) | quote }}:7000
      {% endfor %}
    creates: "{{ dodeca_admin_directory }}/cluster.toml"
  delegate_to: localhost
  become: false
  when: inventory_hostname == ansible_play_hosts[0]

- name: Install the package
  when: not dodeca_is_trial
  block:
    - name: Copy the package
      ansible.builtin.copy:
        src: "{{ dodeca_package }}"
        dest: /var/cache/dodeca.deb
        mode: "0644"

    - name: Install the package with its dependencies
      ansible.builtin.apt:
        deb: /var/cache/dodeca.deb

    - name: Install cryptsetup
      ansible.builtin.apt:
        name: cryptsetup
      when: dodeca_luks_key_file | length > 0

- name: Create the directories of a trial
  ansible.builtin.file:
    path: "{{ dodeca_trial_root }}/{{ item }}"
    state: directory
    mode: "0700"
  loop: [etc/dodeca/nodes, var/lib/dodeca/monitor]
  when: dodeca_is_trial

# If the admin directory was lost, its new identity must not replace that of the running cluster.
- name: Read the cluster id that the machine has
  ansible.builtin.command:
    argv: [grep, --no-messages, ^cluster_id, "{{ dodeca_etc }}/cluster.toml"]
  register: dodeca_present_id
  changed_when: false
  failed_when: >-
    dodeca_present_id.stdout not in lookup('ansible.builtin.file', dodeca_admin_directory ~ '/cluster.toml')

# An admin directory from before a step of a rotation must not replace the secret that is in use.
- name: Check that the machine's cluster.secret equals that of the admin directory
  ansible.builtin.stat:
    path: "{{ dodeca_etc }}/cluster.secret"
  register: dodeca_present_secret
  failed_when:
    - dodeca_present_secret.stat.exists
    - dodeca_present_secret.stat.checksum !=
      lookup('ansible.builtin.file', dodeca_admin_directory ~ '/cluster.secret', rstrip=false) | hash('sha1')

- name: Copy the cluster's identity
  ansible.builtin.copy:
    src: "{{ item }}"
    dest: "{{ dodeca_etc }}/"
    owner: "{{ omit if dodeca_is_trial else 'dodeca' }}"
    mode: "0600"
  diff: false
  loop: >-
    {{ ['/cluster.toml', '/cluster.secret', '/admin.toml']
       | map('regex_replace', '^', dodeca_admin_directory) | list }}

# A machine's file may be a renewed certificate, or the only key that opens its disks.
- name: Copy the keys and certificates that the machine lacks
  ansible.builtin.copy:
    src: "{{ item }}"
    dest: "{{ dodeca_etc }}/{{ item | basename }}"
    owner: "{{ omit if dodeca_is_trial else 'dodeca' }}"
    mode: "0600"
    force: false
  diff: false
  loop: "{{ dodeca_files }}"
