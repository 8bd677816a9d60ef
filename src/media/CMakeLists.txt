ronde_add_module(media DEPENDS ronde_base)
