# What `cmake --install` puts in place, and the Debian package of the same files.
include(GNUInstallDirs)

install(TARGETS heliostat)
install(FILES packaging/alerts.yml packaging/dashboard.json DESTINATION ${CMAKE_INSTALL_DATADIR}/heliostat)
install(FILES api/openapi.yaml api/tor.proto examples/recommended.toml DESTINATION ${CMAKE_INSTALL_DATADIR}/heliostat)
install(PROGRAMS examples/reserve_job.py examples/tor_agent.py examples/training_loop.py
        DESTINATION ${CMAKE_INSTALL_DATADIR}/heliostat)
install(FILES packaging/heliostat.service DESTINATION lib/systemd/system)
install(FILES packaging/heliostat.sysusers DESTINATION lib/sysusers.d RENAME heliostat.conf)
install(DIRECTORY docs TYPE DOC)
install(FILES README.md CHANGELOG.md TYPE DOC OPTIONAL)
install(FILES LICENSE packaging/copyright TYPE DOC)

function(heliostat_install_completion shell folder name)
  set(script ${PROJECT_BINARY_DIR}/completion.${shell})
  install(CODE "execute_process(COMMAND \"$<TARGET_FILE:heliostat>\" completion ${shell}
                                OUTPUT_FILE \"${script}\" COMMAND_ERROR_IS_FATAL ANY)")
  install(FILES ${script} DESTINATION ${CMAKE_INSTALL_DATADIR}/${folder} RENAME ${name})
endfunction()
heliostat_install_completion(bash bash-completion/completions heliostat)
heliostat_install_completion(zsh zsh/vendor-completions _heliostat)
heliostat_install_completion(fish fish/vendor_completions.d heliostat.fish)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Heliostat developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "controller and simulator for optical circuit switches")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "A replicated controller that rewires optical circuit switches to follow
traffic, and a simulator that rehearses the same control code on recorded
traffic.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "procps, tzdata")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "bash-completion, curl, nftables, prometheus")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst ${PROJECT_SOURCE_DIR}/packaging/prerm
                                       ${PROJECT_SOURCE_DIR}/packaging/postrm)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE
                                                WORLD_READ WORLD_EXECUTE)
include(CPack)
