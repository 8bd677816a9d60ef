ronde_add_module(peer DEPENDS ronde_crypto ronde_io)
