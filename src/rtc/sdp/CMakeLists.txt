ronde_add_module(sdp DEPENDS ronde_rtp ronde_ice ronde_auth)
