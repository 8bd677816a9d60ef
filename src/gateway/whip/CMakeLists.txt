ronde_add_module(whip DEPENDS ronde_api ronde_sdp ronde_edge)
