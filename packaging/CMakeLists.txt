# The Debian package: `ninja deb`.

file(READ systemd/common.conf common_settings)
string(STRIP "${common_settings}" common_settings)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS systemd/common.conf)
foreach(unit dodeca-gateway dodeca-monitor dodeca-node@)
  configure_file(systemd/${unit}.service.in ${unit}.service)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${unit}.service DESTINATION /lib/systemd/system)
endforeach()

add_custom_command(
  OUTPUT dodeca.1.gz dodeca.bash changelog.gz
  COMMAND dodeca generate man-page > dodeca.1
  COMMAND gzip -9nf dodeca.1
  COMMAND dodeca generate bash-completion > dodeca.bash
  COMMAND gzip -9nc ${CMAKE_SOURCE_DIR}/CHANGELOG.md > changelog.gz
  DEPENDS dodeca ${CMAKE_SOURCE_DIR}/CHANGELOG.md)
# The target `package` of CPack would also build the tests.
add_custom_target(deb
  COMMAND ${CMAKE_CPACK_COMMAND} --config ${CMAKE_BINARY_DIR}/CPackConfig.cmake
  DEPENDS dodeca.1.gz dodeca.bash changelog.gz)

install(TARGETS dodeca)
install(PROGRAMS dodeca-add-disk DESTINATION sbin)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/dodeca.1.gz DESTINATION share/man/man1)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/dodeca.bash
        DESTINATION share/bash-completion/completions RENAME dodeca)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz DESTINATION share/doc/dodeca)
install(DIRECTORY ${CMAKE_SOURCE_DIR}/docs/ DESTINATION share/doc/dodeca/manual)
install(DIRECTORY ansible examples prometheus grafana DESTINATION share/dodeca PATTERN *_test.yml EXCLUDE)
install(FILES debian/needrestart.conf DESTINATION /etc/needrestart/conf.d RENAME dodeca.conf)
install(DIRECTORY DESTINATION /etc/dodeca/nodes)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${CMAKE_BINARY_DIR})
set(CPACK_PACKAGE_CONTACT "Dodeca maintainers <maintainers@dodeca.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "S3-compatible storage cluster with 8+4 erasure coding")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "The monitor, the storage node, the S3 gateway and the operator's commands.
Installing or upgrading this package starts and restarts no daemon.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, e2fsprogs")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "ansible-core, cryptsetup")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_DEBUGINFO_PACKAGE ON)  # Also strips the binary.
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
foreach(name conffiles postinst prerm postrm)
  list(APPEND CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/${name})
endforeach()
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
include(CPack)
