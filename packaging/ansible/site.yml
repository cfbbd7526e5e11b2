---
# Ansible skips a play without hosts, and exits 0.
- name: Check the inventory
  hosts: "{{ 'dodeca:!dodeca' if groups.get('dodeca') else 'localhost' }}"
  gather_facts: false
  tasks:
    - name: Require a host
      ansible.builtin.assert:
        that: groups.get('dodeca', []) | length > 0
        fail_msg: The inventory is missing or unreadable, or its group dodeca has no host.
        quiet: true

- name: Deploy or extend a Dodeca cluster
  hosts: dodeca
  gather_facts: false
  any_errors_fatal: true
  roles:
    - dodeca
