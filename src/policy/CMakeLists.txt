ronde_add_module(policy DEPENDS ronde_media)
