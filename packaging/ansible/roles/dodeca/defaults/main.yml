---
# On the admin machine: gets cluster.toml, cluster.secret and admin.toml at the first run.
dodeca_admin_directory: "{{ lookup('ansible.builtin.env', 'HOME') }}/dodeca"
# On the admin machine: keys and certificates, which every machine gets in /etc/dodeca.
# A file that a machine already has is never replaced.
dodeca_files: []
dodeca_racks: []
dodeca_luks_key_file: ""
# Both or neither. Without them, the daemons serve only health checks.
dodeca_monitoring_certificate: ""
dodeca_monitoring_key: ""
# Further keys of gateway.toml. A gateway needs tls_certificate and tls_key, or allow_plain_http: true.
# Behind the example HAProxy, it also needs proxy_protocol_from.
dodeca_gateway_settings: {}

# Of each machine.
dodeca_address: "{{ inventory_hostname }}"
dodeca_monitor: ""
dodeca_disks: []
dodeca_gateway: false

# For a trial: replaces / on each machine. The role then uses dodeca_binary instead of the package,
# directories of dodeca_trial_capacity instead of devices, and start-stop-daemon instead of systemd.
dodeca_trial_root: ""
dodeca_trial_capacity: 1GiB
dodeca_binary: dodeca
