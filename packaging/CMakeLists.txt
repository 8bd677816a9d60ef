# The component "program" works under any prefix. "service" is for the Debian package only.
install(TARGETS ronde COMPONENT program)
# Shared libraries, so that a user can replace them, as the LGPL requires.
set_target_properties(ronde PROPERTIES INSTALL_RPATH $ORIGIN/../lib/ronde)
install(
  DIRECTORY ${RONDE_LIBAVCODEC_PREFIX}/lib/
  DESTINATION lib/ronde
  COMPONENT program
  FILES_MATCHING
  PATTERN *.so.*
  PATTERN pkgconfig EXCLUDE)
install(FILES ${RONDE_LIBAVCODEC_PREFIX}/COPYING.LGPLv2.1 DESTINATION lib/ronde COMPONENT program)
install(DIRECTORY ../workloads DESTINATION share/ronde COMPONENT program)
install(FILES alerts.yml DESTINATION share/ronde COMPONENT program)
# The manual keeps the repository's layout, so that its links hold.
install(DIRECTORY ../docs ../examples ../journal DESTINATION share/doc/ronde COMPONENT program)
install(FILES ../README.md ../CHANGELOG.md ../CONTRIBUTING.md copyright DESTINATION share/doc/ronde
        COMPONENT program)
install(FILES alerts.yml DESTINATION share/doc/ronde/packaging COMPONENT program)

set(shells bash zsh fish)
set(completion_files bash-completion/completions/ronde zsh/vendor-completions/_ronde
                     fish/vendor_completions.d/ronde.fish)
foreach(shell completion_file IN ZIP_LISTS shells completion_files)
  set(script ${CMAKE_CURRENT_BINARY_DIR}/completion.${shell})
  cmake_path(GET completion_file PARENT_PATH directory)
  cmake_path(GET completion_file FILENAME file_name)
  install(CODE "execute_process(COMMAND \"$<TARGET_FILE:ronde>\" completion ${shell} OUTPUT_FILE \"${script}\"
                                COMMAND_ERROR_IS_FATAL ANY)" COMPONENT program)
  install(FILES ${script} DESTINATION share/${directory} RENAME ${file_name} COMPONENT program)
endforeach()

# Generates and installs the systemd unit and the sample configuration of `ronde <role>`.
function(ronde_install_service role)
  list(JOIN ARGN "\n" role_settings)
  configure_file(ronde.service.in ronde-${role}.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ronde-${role}.service DESTINATION /lib/systemd/system
          COMPONENT service EXCLUDE_FROM_ALL)
  install(FILES ${role}.toml DESTINATION /etc/ronde COMPONENT service EXCLUDE_FROM_ALL)
endfunction()

ronde_install_service(monitor)
# Transparent huge pages save 5% of the time outside the encoders, for 10 MiB.
ronde_install_service(node StateDirectory=ronde StateDirectoryMode=0700 Environment=MIMALLOC_LARGE_OS_PAGES=1
                      AmbientCapabilities=CAP_NET_BIND_SERVICE SuccessExitStatus=4 RestartPreventExitStatus=4)
install(
  FILES sysctl.conf
  DESTINATION lib/sysctl.d
  RENAME 60-ronde.conf
  COMPONENT service
  EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Ronde maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Media server cluster for live video calls")
set(CPACK_PACKAGE_DESCRIPTION
    "Ronde forwards video layers, shares encodes and records calls while nodes fail.")
set(CPACK_COMPONENTS_ALL program service)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS_PRIVATE_DIRS ${RONDE_LIBAVCODEC_PREFIX}/lib)
set(CPACK_DEBIAN_PACKAGE_DEPENDS
    "adduser, ca-certificates, fonts-dejavu-core, fonts-noto-cjk, fonts-noto-core")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA conffiles postinst prerm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
include(CPack)
