find_package(PkgConfig REQUIRED)
pkg_check_modules(sofia_sip REQUIRED IMPORTED_TARGET sofia-sip-ua)
ronde_add_module(sip DEPENDS ronde_congestion ronde_sdp ronde_srtp ronde_rtp ronde_auth ronde_crypto
                             PkgConfig::sofia_sip TEST_DEPENDS ronde_simulated_io)
