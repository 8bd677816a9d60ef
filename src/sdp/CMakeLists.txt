ronde_add_module(sdp DEPENDS ronde_ice)
