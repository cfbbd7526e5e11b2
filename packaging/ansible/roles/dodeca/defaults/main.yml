---
# On the admin machine: gets cluster.toml, cluster.secret and admin.toml at the first run.
dodeca_admin_directory: "{{ lookup('ansible.builtin.env', 'HOME') }}/dodeca"
# On the admin machine: keys and certificates, which every machine gets in /etc/dodeca.
dodeca_files: []
# The rack names that dodeca_rack of a machine may have.
dodeca_racks: []
# On each machine: the key that encrypts new disks. Empty for no encryption.
dodeca_luks_key_file: ""
# Both or neither. Without them, the daemons serve only health checks.
dodeca_monitoring_certificate: ""
dodeca_monitoring_key: ""
# Further keys of gateway.toml.
dodeca_gateway_settings: {}

# Of each machine.
dodeca_address: "{{ inventory_hostname }}"
# The name of its monitor, if it has one.
dodeca_monitor: ""
# Each entry has the keys name, port and device, and optionally its own fast_capacity.
dodeca_disks: []
# Gives each new node a directory in /srv/dodeca-fast with this quota, such as 800GB.
dodeca_fast_capacity: ""
# The blank flash device to mount at /srv/dodeca-fast. Empty if you mount it yourself.
dodeca_fast_device: ""
dodeca_gateway: false

# For a trial: replaces / on each machine. The role then uses dodeca_binary instead of the package,
# directories of dodeca_trial_capacity instead of devices, and start-stop-daemon instead of systemd.
dodeca_trial_root: ""
dodeca_trial_capacity: 1GiB
dodeca_binary: dodeca
