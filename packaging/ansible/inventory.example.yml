---
# Shortened: production needs 5 monitors in 5 racks, and disks in at least 12 racks.
dodeca:
  vars:
    ansible_user: root
    dodeca_package: ~/dodeca_0.5.0_amd64.deb
    # A machine whose rack is not in this list is refused, as a typing error.
    dodeca_racks: [r01, r02, r03]
    dodeca_luks_key_file: /etc/dodeca/disks.key
    dodeca_files: [~/dodeca/disks.key, ~/dodeca/s3.crt, ~/dodeca/s3.key]
    dodeca_gateway_settings:
      domain: [s3.example.org]
      tls_certificate: /etc/dodeca/s3.crt
      tls_key: /etc/dodeca/s3.key
  hosts:
    10.0.1.2:
      dodeca_rack: r01
      dodeca_monitor: mon1
    10.0.3.17:
      dodeca_rack: r03
      dodeca_disks:
        - {name: r03n01, port: 7100, device: /dev/disk/by-path/pci-0000:00:17.0-ata-1}
        - {name: r03n02, port: 7101, device: /dev/disk/by-path/pci-0000:00:17.0-ata-2}
    10.0.0.5:
      dodeca_gateway: true
