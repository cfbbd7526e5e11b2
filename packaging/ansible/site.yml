---
- name: Deploy or extend a Dodeca cluster
  hosts: dodeca
  gather_facts: false
  any_errors_fatal: true
  roles:
    - dodeca
