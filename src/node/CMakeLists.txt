ronde_add_module(node DEPENDS ronde_edge ronde_controller ronde_encoding ronde_api ronde_room ronde_whip
                              ronde_webhook)
